# After a remount, a comp that has missed an undelivered layer is safe

**State** Fixed.

**Seen** The task succeeded, and `take wait` started dailies.

**Found by** An independent tester of the new verdict (a model).

**Cause** The list was not handed over, and a task without a record was not held to the frames that its input lacked.

**Fix** Both now are. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** The hand-over carries the lists.

**Test** `TestCasesWithTheirOwnCluster/remount`, in `internal/lab/e2e/takes`.
