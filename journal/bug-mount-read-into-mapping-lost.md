# Bytes that read() put into a shared mapping were lost if somebody ran ls -l

**State** Partly fixed.

**Known issue** Lost data, by an unusual program: Bytes that an asynchronous or direct read puts into a shared mapping can be lost, though `msync` succeeds.

**Seen** 30,000 to 190,000 bytes of a 64 MiB copy were zeros, after `msync` had succeeded.

**Cause** A direct read pins the pages that it fills. The kernel dropped them meanwhile, because a `stat` had told it the mtime of the mount's own write-back.

**Fix** While a file is mappable, the kernel is told no new mtime. Callers of `stat` still get it.

The kernel also drops all pages at each `mmap` of a direct handle, and the mount must drop them when another client has changed the file. FUSE tells of neither the `mmap` nor where a read
goes, so the mount can neither prevent that loss nor see it. Cached handles would avoid the first, at the price of [zeros](bug-check-read-beside-overwrite-gives-zeros.md) and of cut writes.
**Direct reads have widened this**: it took an `O_RDWR` descriptor for the source, and now any will do. They widened it to the `mmap` of any reader too. That is undone for
descriptors that are opened for reading once the mapping is in use: those are cached.

**The drop cannot be prevented.** `fuse_get_user_pages` takes references to the pages before the request is sent, and they are marked dirty after the answer. `invalidate_inode_pages2` does not wait for such references,
so the bytes go into pages that the file no longer has. `fuse_file_mmap` calls it for every direct handle, with no request. `fuse_do_setattr` calls it at every change of size, for every kind of handle and whatever
was negotiated. And the source may be a file with `O_DIRECT` on any other file system, so that the mount sees no read at all. It sees only a write-back, which is the same as that of an `msync`, so it cannot give an error either.

Tried: cached handles for writers too, once the mapping is in use. The marked test then passed in its one run, and so did the tests of mappings. It was taken out again. The first writer's handle must be chosen before any `mmap`,
so its next `mmap`, or a resize, still loses the bytes. And the kernel cuts a cached `write` at places that the mount must guess, so ordinary programs that share a mapped file would pay with a weaker promise of whole writes.

**Test** `TestRacesWithTheKernelsCache` ("a read into a mapping stays beside a stat") in `internal/lab/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".

**Cost** Those cached readers can get [zeros](bug-check-read-beside-overwrite-gives-zeros.md) if the file shrinks, as rarely as `sendfile` does.

**Attack** A second reader read the fix and reran the reproducer, which says "right". A reader's `mmap` lost 4 MB of a 64 MiB copy, and now loses nothing ("and beside a reader's mmap" in `TestRacesWithTheKernelsCache`). A writer's still does.
Two cures for the rest were rejected untried. A cached source brings the zeros back, since nothing tells at the open where its reads will go. Finding the destination in procfs and writing the bytes there costs two looks for each read, and a wrong guess would damage a file.
**Judgement:** direct reads stay. The old bug gave wrong bytes to up to 3% of ordinary reads beside an ordinary save. This one needs a `read` straight into a shared mapping, and a change to that file at that moment.
A further reader checked the drops in `fuse_file_mmap` and `fuse_do_setattr` against the kernel's source, but not the pinning. The reproducer still says "right".

**Since then** A marker finds the end of a cached write too, so writers that open a file whose mapping is in use now get cached handles. Their `mmap` loses nothing ("and beside a later writer's" in `TestRacesWithTheKernelsCache`, which fails without that). The marked test then mapped a descriptor that was opened before.
The price is that of any cached write to a mapped file: one that ends within a page that the kernel has read and then dropped unasked waits 250 ms. That cut saves beside a crowd from 93 to 12 in 8 s, until the mount took note of truncations. It remains after an `mmap` or a write of a direct handle.

**The mount now saves such a read itself** (`internal/mount/read_into_mapping.go`). That had been rejected untried, as a guess. It is none: the thread is asleep in the call, procfs gives its buffer and its offset,
and `PROCMAP_QUERY` says which file that address maps. The mount logs the bytes as a write-back of that file, and drops the pages as after a direct write. It no longer matters who else drops them, or when.

| Weighed, and not built | Why not |
|---|---|
| Holding a write-back until reads have ended, and fetching the page with `FUSE_NOTIFY_RETRIEVE` | Most of the window lies before the read's request is sent, while its pages are being pinned. |
| An error when a page is written back unchanged and then dropped | A store of the same value looks alike. |
| Raising the size by a notification before the answer to a truncation, so that the kernel sees no change | It covers only growth, which is mostly followed by an `mmap`. |
| Looking only after a write-back has been seen | One can come between the look and the answer, when the thread has gone. |
| Parsing `maps` on kernels before 6.11 | Each read would format every mapping of the process. |

Only a user who has a writable mapping in use on the mount pays, and root beside any such user. On a busy machine a direct read of 4 KiB from memory then took 149 to 197 µs in place of 77 (three runs of 5,000, alternating).
A mapping counts only if its file is open for reading and writing on the mount, as with SQLite's WAL. So a job that maps its inputs from read-only descriptors pays nothing. Nor does anybody before Linux 6.11, where the look could find nothing.
Looking only at the process that opened the file would miss its children.
`TestAReadIntoAMappingSurvivesTheDropOfItsPages` stalls a read with its pages pinned. Without the fix an `mmap`, a resize and another mount's change each lose the bytes, every time.

**`readv`, and kernels before 6.11** The two cures that had been rejected for their cost are built. The mount reads a `readv`'s list of buffers from the caller, and parses `maps` where the kernel has no query.
`TestAReadIntoAMappingSurvivesTheDropOfItsPages` has `readv` and `preadv2`, which fail without that. The parser is tested against the query, on a new kernel. While any file of the mount has a writable mapping in use,
each direct read there now pays for the look, whoever makes it, and before 6.11 that formats all of its process's mappings.

**What is left** A read with `O_DIRECT` from another file system, or from another mount, sends this one no request. An asynchronous read names its buffers nowhere that procfs shows,
and a caller that the mount cannot trace shows nothing. By `fuse_direct_io` and `fuse_file_mmap`, all that the mount then sees is a write-back like that of an `msync`, so it cannot give an error either.
Since pages are lent [under the lease](mapped-pages-under-the-lease.md), another mount that maps the file through `O_RDWR` drops them too, even if it writes nothing.

| Weighed, and not built | Why not |
|---|---|
| Cached handles for every `O_RDWR` open, so that no `mmap` drops pages | Every plain `read` through such a descriptor would then take the write lease, and could give zeros. |
| EINTR for an untraced read after any drop of written pages | Nothing says when a read pinned its pages, so every reader of the mount would get it, and few repeat a file's `read`. |

**Tried for containers, and taken out** Searching the host's procfs for the threads that are reading the file. The marked test then passed. But while any file was mapped, each read of 4 KiB took 121 to 135 ms in place of 0.5,
on a busy machine with 3,200 threads (three runs of 50). One SQLite database would stop a node's renders. Remembering the last reader would miss a second one of the same bytes.

**Tried, and taken out: cached handles for every `O_RDWR` open.** The marked test then passed, since no `mmap` drops pages. But a cached write keeps its last page locked while it waits for another mount, so readers get
[an inode of their own](fixed/bug-second-inode-of-a-reader.md): `TestAFileThatIsOpenedWhileAWriteWaitsHasOneInode` failed with SIGBUS. A resize would still lose the bytes.

**Why no fix covers a read that the mount cannot see** Take two runs. In one a program stores to a page. In the other it starts a direct read into that page, which pins it and marks it dirty. In both, the file is then shortened by a later page.
The kernel sends the same truncation and the same write-back, and drops the page whatever the answers are. In the second run the bytes arrive afterwards, in a page that the file no longer has, and no request follows.
The mount has had the same requests in both, and does not know for how long to hold an answer. So it can save the second run only by failing every truncation of a file with mapped writes.
That covers a source on another file system, an asynchronous read, and a caller that no procfs shows. It does not cover a container that has the host's procfs, where only the cost above stands in the way.

**Second reader** A model accepts that only for a source on another file system, beside a truncation. The other cases are not proved.

**Why the rest is a limit** Callers in containers are now traced, so that case is fixed. For the others, a fix needs one fact: which pages of the mapping are pinned for a read. The kernel drops them at an `mmap` of a direct handle, with no request, and at each resize.

| The read | Why that fact cannot be had |
|---|---|
| With `O_DIRECT`, from another file system | This mount gets no request. |
| By io_uring or `io_submit` | The request has no address. The caller may have reused its submission, and no thread is asleep in the call. |
| By a caller that a user's mount may not trace | The kernel refuses the call's arguments. |

Nor can the case become a wait or an error. The mount sees the same requests as for an ordinary store, or an ordinary read. It would have to fail every resize of a mapped file, and still could not stop the `mmap`.

**Second reader** A model agrees with the limit, but not that nothing could stop the drop at an `mmap`: a cached handle does. That handle must be chosen at the open, which does not say whether a mapping will follow,
and it would bring false zeros to ordinary reads. A resize drops every page whatever the handle, as `fuse_do_setattr` shows. So each choice needs a fact that FUSE does not give.

A descriptor with `O_APPEND` is [always direct](appends-past-the-pages.md), so an `mmap` through it drops the pages even if it was opened beside a mapping.

## A further attempt

A silent loss is no limit, so this is open again. `TestAnUnseenReadIntoAMappingSurvivesTheDropOfItsPages` is expected to fail. Its source lies on another mount, and an `mmap`, a resize and another mount's change each lose the bytes.

| Rule | Verdict |
|---|---|
| Refuse writable shared mappings | [Built](trials/refusing-shared-mappings.diff), by withholding `FUSE_DIRECT_IO_ALLOW_MMAP`. It is the one switch that FUSE has, and it refuses every shared mapping of a direct handle. Python's read-only `mmap` gave ENODEV, and SQLite in WAL mode could not make a table. Handles for reading could be cached again, with their false zeros, but SQLite would stay broken. |
| A mapped file belongs to one mount, and others' writes wait and then fail | Not built. The test's first two cases have one mount only, so they would stay. The mount cannot see a mapping end, so the file would be taken until its last `O_RDWR` descriptor is closed, and mounts could no longer share it under a lock. |
| Hold the drop's write-back until the page is unpinned | Nothing shows a page's pins. `/proc/vmstat` has only the machine's sum. |

**Left to try** The mount could keep a reference of its own to each page that is written back, by splicing the request into a pipe on Linux 6.16 or later, and compare those pages again at the next `fsync` or `close`.
It cannot tell which write-backs precede a drop, nor when a read has ended, so it would keep every page that was ever dirty. That needs a bound, and an error beyond it.
