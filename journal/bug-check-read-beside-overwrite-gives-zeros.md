# A file that another mount was saving again was read with zeros that it never had

**State** Partly fixed.

**Seen** With no fault, up to 380 KB of zeros in 0.3% to 3% of a crowd's readings.

**Cause** The mount answered a read for the page cache short. The kernel fills the rest with zeros, and takes the end for its new size,
but not if any other answer or notification has crossed the request.

**Fix** One design for this and the other bugs of reads and mappings, stated at the top of `internal/mount/pages.go`. Live files are read past the
kernel's cache, and their attributes last for no time. That settles `read` from Linux 6.6 on.

The cache still serves mappings, `sendfile`, `splice`, `O_RDWR|O_SYNC`, readers of a file whose writable mapping is in use, and all reads before 6.6, where
a direct handle cannot be mapped. For those the mount keeps bounds on the kernel's size (`length.go`). While that may exceed the file's, read-ahead is refused,
and a single page is answered short only if nothing has crossed it. Otherwise it waits, and after 5 s gets ESTALE (`shortread.go`).

That cannot be exact. The kernel samples its version before the mount sees a request, acts on an answer when the caller next runs, and reports neither. Only an
answer can lower its size. A file's last page cannot be refused on suspicion either, or a mapping would get SIGBUS inside the file.

| Tried | Result |
|---|---|
| Taking two equal answers in a row as accepted | Still 450 KB of zeros: in a crowd both are discarded. Only one thread's successive requests prove anything. |
| Telling a smaller size with the old pages in place | The kernel clears the rest of the last page while a pipe still refers to it. |

The mount answers `copy_file_range` itself (`copy.go`), which takes `cp` off the cache, unless the target is mapped, has `O_SYNC`, or [has bytes in the pages that the copy touches](bug-mount-copy-loses-mapped-stores.md).

**Test** `TestRacesWithTheKernelsCache` ("a file that is saved again has no zeros") in `internal/e2e/mounts/races_test.go`. It fails without the fix. The reproducer says "right".
`TestPagesEndShortOnlyWhereTheKernelWillKnow` in `internal/mount/length_test.go` has the rules for the cache. `TestCachedReadsOfShrinkingFiles` in `internal/e2e/mounts/known_test.go` is expected to fail now and then.
With 24 readers by `sendfile` and a load of 120 on 32 cores, one of 24 runs of 3 s had zeros: 2,112 bytes, in three readings.

**Cost** In a trial of direct reads alone, a warm render task went from 760 to 920 ms, a cached 4 KiB read from 1.5 to 75 µs, and large reads from 4.6 to 1.9 GB/s.
Each `mmap` of a live file, and so each start of a program, drops that file's pages. A page at the end of a file that has just shrunk can wait 250 ms.
Direct reads also bring [one new bug](bug-mount-asynchronous-read-ends-early.md) and [widen another](bug-mount-read-into-mapping-lost.md). Both are far rarer than this one, which was worse.

**Known issue** If a file is shortened while many programs copy it with `sendfile` or `splice`, a copy can rarely get zeros up to the end of a page, or ESTALE. So can a `read` before Linux 6.6, or of a file that is mapped for writing on that machine. Publish by renaming.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Crowds with `copy_file_range` had no zeros in three runs, once the mount answered it ("a copy goes past the kernel's pages" in `TestReadsOfChangingFiles` fails without that).
Crowds with `sendfile` still got up to 3,104 zeros in the middle of a file, in 5 of 42 runs at a load near 170. Dating a short page by the attributes after its read, and voiding a `stat`
that a truncation had overtaken, did not lower that, and were taken out again. The likely cause is the page that is given on suspicion after 250 ms. Not tried: refusing that page where procfs shows that the caller is in no page fault.
A third reader ran the crowd with plain reads of a file that was mapped for writing, which are cached. Six runs at a load above 180 had no zeros, which is too few to rule them out.
No fix can give `sendfile` both no zeros and no errors: the kernel reads its size after the page is filled and makes no request in between, no notification lowers that size, and nothing tells the mount whether an answer did.
