# A repeated rollback took back a later chmod of a directory

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A directory that a rollback had brought back was closed, on the crew that lost nothing. The recovery's repeat opened it again.

**Cause** [The test for later saves](bug-recovery-takes-later-saves-out-of-the-tree.md) took every copied directory for untouched.

**Fix** A copied directory must have its original's path and rights. Otherwise the target is set aside.

**Test** `TestALaterChangeToADirectoryThatARollbackHasBroughtBackIsKept` in `internal/lab/sim`, which failed without the fix.

**Cost** More targets are set aside.
