# No page without the lease

## The problem

[Pages are lent under the write lease](mapped-pages-under-the-lease.md), but a fill went on without it beside a silent holder, unless its program was known to write. That kept Y2 for loads.
"Known to write" was a guess: an earlier write-back, an exclusive lock, or a writable mapping in any process's `maps`. `mprotect` and the `mmap` of a cached handle send no request, so each guess had a hole.
A store then fell into a page that another mount had changed, and was dropped with EIO. Until then, its write-back held up every change of the mount.

## The options

| Option | Verdict |
|---|---|
| More ways to find writers | No request follows `mprotect`, so none can be complete. |
| Merging the bytes that differ | It loses a store of the value that the page showed, in silence. |
| Owning a file until its last close | It would block SQLite with `mmap_size`, and tiles from several machines. |
| **Every fill waits, as a write does** | Chosen. It deletes the guesses and the search of procfs. |

Beside a writer that was paused for 8 s, a load took 4 s and its later store was lost. It now takes 10 s, and the store is saved.

## What it costs

While a file is open with `O_RDWR` on a mount, any use of its pages there waits for a silent mount that has its lease, for up to 30 s. Before Linux 6.6 that covers `read`. Other files do not wait.

## Rings of copies

A `write` keeps its file's lease between its pieces, and a piece from a mapping needs the source's lease. Two such writes waited for each other, and [got their pages without the lease](fixed/bug-fix-crossed-copies-from-mappings-deadlock.md).
That was the last way to such a page, and [it cost other threads their stores](fixed/bug-check3-plain-writes-cost-a-bystander-its-mapped-write.md).

| Option | Verdict |
|---|---|
| Let a ring stall until its writes are cut | The cases of `TestMountsCopyFromTheirMappingsIntoEachOthersFiles` took 21, 33 and 60 s, and a snapshot can hold half a write. |
| Keep the pages of a ring, but guess at no untraced write | Built first, in 9a1e832a. The untraced ring stalls, and the traced one still loses a store. |
| Always end a ring with a short count | Nothing is lost, but many programs take that for an error. |
| Take a write's pieces back out of the log | They have been answered, and may have been read. |
| **Take all of a write's leases before its first piece, in the order of the inodes** | Chosen. No ring forms, and no source stalls a write that has begun. |

Procfs shows which mapped files a write copies from (`internal/mount/write_sources.go`). An untraced one of 508 KiB or more, or under `O_SYNC`, takes the leases of all mapped files, but for those of silent mounts.
While one lease takes over 1 s, the others are let go, so a silent mount holds up no third file. They are kept for 15 s at most.
A ring can therefore still form, in a longer copy, or from a file that had no page yet. The clients find that as before, and a traced write then returns a short count (`TestARingOfCopiesThatHasFormedEndsWithATrueCount`).

While a mount has mapped files, each write of 256 bytes or more now costs a look in procfs. That was not timed.
