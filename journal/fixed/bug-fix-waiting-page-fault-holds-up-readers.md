# A page fault that waited for a paused mount held up readers, and saves of other files

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** While a load waited for a paused mount's lease, `cat` of that file took the whole pause. After a `chmod`, so did `mv` and a save beside it. It came with [pages under the lease](../mapped-pages-under-the-lease.md).

**Cause** The fault keeps its pages locked, and a reader shared them. Each change first opens the mapped files to write them back. That open got the new mode with a new mtime, upon which the kernel drops all pages, and waited for the locked ones.

**Fix** A stalled fill counts as a waiting cached write does, so a reader gets a twin. The kernel is told to discard the attributes that the mount's own open gets meanwhile.

**Test** `TestAPageFaultThatWaitsHoldsUpNoReaderAndNoOtherSave`. The reproducer says "right", with and without read leases.

**Cost** Such a reader's open waits for 2 s. One that had the file open through the kernel's pages already still waits for the locked ones.
