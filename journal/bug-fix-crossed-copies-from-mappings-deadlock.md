# Two mounts that wrote from a mapping into each other's file waited for each other

**State** Open.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Each had its own file mapped, and passed 4 MiB of that to a `write` of the other's. With no fault, one call took 31 s or more. It came with [pages under the lease](mapped-pages-under-the-lease.md).

**Cause** A `write` keeps its file's lease between its pieces. The next piece's page fault waited for the lease that the other kept in the same way.

**Fix** One was undone, since [it lost mapped writes in an outage](bug-fix-outage-beside-a-copy-loses-mapped-writes.md): a fill went on without the lease after 250 ms beside a stalled write whose lease was recalled. A right one needs the shard's word that the holder waits in the same way.
Cutting the write in two would have ended the wait too, but would let another mount's bytes between the halves with no error. Matching the fill's thread would miss hidden callers, and a page that another thread has locked.

**Test** `TestWritesThatCopyFromEachOthersFilesGoOn` in `internal/lab/sim`. It is marked as expected to fail.
