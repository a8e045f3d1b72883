# Mappings, the page cache and whole writes

Parts of this have been replaced: live files are [read past the kernel's cache](bug-check-read-beside-overwrite-gives-zeros.md), and a write-back
[is compared with its original](fixed/bug-mount-mapping-overwrites-other-mounts-writes.md) after all. `internal/mount/pages.go` has the present rules.

## The problem

Five wrong answers had one source: the mount did not know what the kernel's page cache held.

- A store through one mapping was written back through another descriptor, so the first one's close confirmed nothing.
- A direct write went past a page that a mapping then wrote back, old bytes and all. Of 512 such writes, 1 to 8 were lost.
- The kernel dropped pages when the mtime changed, so a writer that put the mtime back went unseen.
- The mount ended a `write()` when the same process id asked for something else. In its own pid namespace all callers have
  the id 0, and the second snapshot of a test already held half a write.
- Before Linux 6.6, no descriptor that was open for writing could be mapped.

`TestPageCache` has a case for each.

## Cached or direct

A handle's writes either go through the page cache or past it, and the choice is made at the open, before anyone knows
whether it will be mapped.

| For `O_RDWR` | Loses nothing beside a mapping | Writes are whole | Before 6.6 | A cached 4 KiB read |
|---|---|---|---|---|
| Direct | With the rule for writebacks, below | Yes | Cannot be mapped | 65 µs, on a crowded machine |
| Cached | With the rule for the mtime, below | On 6.1, but not on 7.3 | Works | 1.1 µs, as measured through `O_RDONLY` |

We wanted the second row on every kernel. But a recent kernel copies the caller's memory without faulting it in first, and
ends the request wherever the copy stops. On 7.3, one write of 20,000 bytes from untouched memory came as ten requests of
3,096 or 1,000 bytes, and the first looks just like a finished write. A promise comes before a fast read, so `O_RDWR` is
direct where the kernel can map such a handle, and cached only where it cannot. **Reads through `O_RDWR` therefore stay slow on
6.6 and later.** Reads through its mapping, or through `O_RDONLY`, are fast.

`O_SYNC` handles are cached on every kernel, because the kernel then follows each `write()` with an fsync, which marks its end.
That also makes the ordinary tests run the path that old kernels use.

## Losing nothing

**A direct write** is applied, and then its pages are dropped before it returns. Dropping a dirty page writes it back, with
the bytes from before the write. So the mount remembers which bytes direct writes have changed, and leaves them out of
writebacks until the kernel reads that page again. Without this rule the test loses 3 to 5 writes of 512.

| Rejected | Why |
|---|---|
| Dropping the pages before the write | A thread that keeps storing faults the page back in before the write is applied. |
| Comparing a writeback with the page as it was read | A store that puts an earlier value back looks like no store. |
| Storing the bytes into the cache (`FUSE_NOTIFY_STORE`) | A writeback that had already copied the page still arrives later. |

**A cached write** is copied into the page, which is unlocked before the request is sent. If the page is dropped just then, a
fault reads the old bytes again. Any `stat` can cause that, since the kernel drops all pages when it is told a new mtime. So
while a file has both a cached writer and a handle that can be mapped, the kernel keeps its old mtime, and may not cache it.
The answer to a `stat` has the true one, and follows an invalidation, so the kernel passes it on and does not keep it.
Without this rule, Linux 6.1 lost 5 writes of 512; on 7.3 we could not provoke it.
Turning off `AUTO_INVAL_DATA` would be simpler, but then reads never ask, and a paused mount would serve old bytes without limit.

**Two kernel inodes** for one file have separate pages. A direct write drops them in all. A file that may be mapped keeps its one inode when
another client renames it. The price is that a rename here, if the other client makes the very same rename between our two lookups, reports success.

**Other clients' changes** are found by `client.Mirror`, which follows the file's generation and this mount's own writes.
Stale pages are dropped at an open, at a lock, and at the request for attributes that precedes a read.

## The end of a write()

Requests now carry at most 127 pages and may refer to 256, so every piece but the last has exactly that size, and a shorter piece
ends the write. The number is prime, so a write seldom ends on a full piece, and the mount can afford to wait 1 s for the next.
With half the pages to spare, a `writev` of page-sized buffers is whole too. A close no longer counts as the end of a write,
since a child process may close its copy of the descriptor between two pieces.

| 4 MiB, median of 60, four runs on a crowded machine, ms | the write | the whole save |
|---|---|---|
| 256 pages and procfs | 6.4 to 6.9 | 15.8 to 16.7 |
| 255 pages | 5.7 to 6.6 | 15.0 to 16.8 |
| 127 pages | 7.0 to 7.3 | 15.4 to 17.0 |

## A mount that dies while it drops pages

Dropping pages waits for the reads that have them locked. If the mount is killed then, that thread keeps the device open, and
nobody answers the reads. We looked for a design without such notifications and found none: nothing else takes a page out of a mapping when
a lock is granted. So each mount has a guard, a shell that the kernel signals when the mount begins to die, and that
aborts the connection. A pipe would not do, since the stuck thread keeps all descriptors open.

Our first test passed without the guard. Linux 7.3 lets a fatal signal end that wait, so the test has to run on an older kernel.
On 6.1 it fails without the guard.

## Setuid and setgid

The kernel flags every write by a caller without `CAP_FSETID`. The flag now travels in the commit, and the shard clears the bits
of the mode that it has, in the same step as the data. FUSE does not name a caller's supplementary groups, so they don't count as
membership: the mount then clears a setgid bit that ext4 would keep, on a file that its group cannot execute.
