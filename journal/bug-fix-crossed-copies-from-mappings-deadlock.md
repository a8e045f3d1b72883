# Two mounts that wrote from a mapping into each other's file waited for each other

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Each had its own file mapped, and passed 4 MiB of that to a `write` of the other's. With no fault, one call took 31 s or more. It came with [pages under the lease](mapped-pages-under-the-lease.md).

**Cause** A `write` keeps its file's lease between its pieces. The next piece's page fault waited for the lease that the other kept in the same way.

**Fix** Once a write whose lease is recalled has sent no piece for 250 ms, a fill that has waited as long goes on without the lease. The mount drops those pages before it answers the piece, so the copying thread never writes to one.
Cutting the write in two would have ended the wait too, but would let another mount's bytes between the halves with no error. Matching the fill's thread would miss hidden callers, and a page that another thread has locked.

**Test** `TestWritesThatCopyFromEachOthersFilesGoOn` in `internal/lab/sim`. The reproducer says "right", with and without read leases.

**Cost** Such a pair of writes takes 250 ms more. Another thread that writes to one of those pages just then gets EIO, if the other mount changes the same page.
