# A rollback to a mixed snapshot makes its frames safe

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** A whole third take was rolled back to the middle of the second.

**Cause** Only the latest complete take was remembered.

**Fix** A take is held against every earlier one that was complete and unmixed.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** The comparisons grow with the square of the number of different takes.
