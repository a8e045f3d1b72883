# An asynchronous read at a file's old end finds nothing, though another mount has lengthened it

**State** Partly fixed.

**Seen** On Linux 7.3, `io_submit` still gave 0 bytes 30 s after the other mount's close. By the kernel's code, io_uring does the same.

**Cause** For a direct handle, the kernel answers an asynchronous read at or beyond its own size without asking. Read-only handles became direct with the fix of
[the read of a file that is saved again](bug-check-read-beside-overwrite-gives-zeros.md), so for them this is new.

**Fix** No request reaches the mount, so twice a second it asks for the sizes of open files, and pushes those that have grown (`internal/mount/growth.go`). For all open files of 4,000 nodes that would be
hundreds of thousands of calls a second. So it does it for those that were opened by a process with a ring of `io_setup` or io_uring, which procfs shows.
All other files that are open for reading take turns, four in each round. So none keeps an old end for good, and a mount with up to four keeps its promise.

FUSE allows nothing but pushing. `fuse_direct_IO` returns 0 at or beyond the kernel's size before it makes any request, and the attributes' age plays no part. A size that is too great on purpose would give
`sendfile` zeros. A cached handle does ask, but has [the zeros](bug-check-read-beside-overwrite-gives-zeros.md) that direct reads ended.

Asking for every open file in every round was tried, and passes the marked test. But 500 files on one mount took the meta from 1.6% to 4.9% of a core, which is 33 µs for each call. For 4,000 mounts with 100 files each that is
26 cores at the shards' leaders, spent on files that do not change. It was not kept, since stalled saves are worse than a late end. Read leases don't make it free: one covers a directory, and any change there ends it.

**Left to try:** a shard could tell each mount which of its open files have grown, which would cost nothing while none does. That is a change of the protocol, and was not built.

**Judgement:** direct reads stay. The old bug gave wrong bytes to ordinary reads. What is left of this one gives an old end, to few programs, and any `stat` of the file ends it.

**Test** `TestAnAsynchronousReadSeesAFileGrow` and `TestAnAsynchronousReadSeesAFileGrowInAContainer` in `internal/e2e/mounts/async_test.go`. Each fails without its part of the fix. No test uses io_uring.
`TestAnAsynchronousReadSeesManyFilesGrowInAContainer` in `internal/e2e/mounts/known_test.go` is expected to fail.

**Cost** Each open for reading reads one file in procfs, and so does the mount twice a second for each process that holds such a file. A process with a ring costs two calls a second for each file, unless a read lease answers.
The turns cost up to eight calls a second for a mount without read leases, which is 32,000 for 4,000 nodes.

**Known issue** A program that follows a growing file by io_uring or `io_submit` sees another mount's appends late, by a second for every eight files that are open on its mount, if another process opened the file for it or the mount is in a container. Call `fstat` before reading at the end.

**Attack** A second reader made this fix. A third read it, and found no wrong answer that it adds. The processes are looked at in turn, so one whose memory map stays locked delays the others' sizes. That was not run.
A fourth read the turns and found nothing. A read by io_uring saw the growth after 350 to 500 ms in four runs, one of them on a user's mount.
