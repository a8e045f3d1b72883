# Two files that rollbacks had made from one shared their locks

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A shot was rolled back, its database was moved out, and it was rolled back again. A lock on either file kept programs from the other, and SQLite said "database is locked". ced2b657 was right.

**Cause** [A copy took its original's locks](bug-core-rollback-lets-a-second-holder-take-a-lock.md) whenever that had no name outside the tree, which also holds for one that is long gone. The earlier copy was not seen.

**Fix** Locks pass only from a file whose last names this rollback takes: the original, or an earlier copy under its name. So only one file with a name has them at a time.

**Test** `TestTwoFilesThatRollbacksMadeOfOneShareNoLock` in `internal/lab/sim`. The reproducer says "right".

**Cost** Two more reads for each restored file. An earlier copy that the shard does not find [passes no locks on](../bug-fix-rollback-frees-a-remade-lock-file.md).
