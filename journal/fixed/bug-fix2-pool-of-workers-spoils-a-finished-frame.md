# A pool that ended its idle workers left a finished frame unfinished

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Forked workers filled a mapped frame, and got SIGTERM at the end of `with Pool()`. It stayed "still being written". The last release was right.

**Cause** The fix for [unseen deaths](../bug-unseen-death-leaves-a-finished-file.md) counted any signal of any process that had faulted.

**Fix** SIGTERM counts only for a process that has opened the file or called `write`. If the whole job gets it, the opener does too.

**Test** `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished`.

**Cost** A busy worker that alone gets SIGTERM leaves a finished file, as in the last release.
