# A supervisor of one subtree can use up the numbers of rollbacks and clones

**State** Fixed.

**Kind** Security.

**Seen** By reading the code. A cluster can begin 14.7 million rollbacks and clones in its life, and then gives ENOSPC for ever. At the 500 a second that a budget allows, that would take eight hours. The real rate was not measured. No data is lost, and snapshots can still be copied from.

**Cause** The number of a restore is 24 bits of the numbers of the inodes that it makes, and is never used again.

**Fix** The timeline counts the restores that each limited credential has begun, in its replicated state. One never takes more numbers than it leaves, so it gets at most half of what was left, and then ENOSPC.
From level 3 on, a supervisor without limits has such a share too. An administrator can still use them all, and so can a user of its mount. So could about 24 supervisors together.
Ending that would take a restore that has only as many inode numbers as it needs, which changes how every shard, and a recovery, tells whose copy an inode is. That was not built.
What is left breaks no promise: T1 to T4 are about render credentials, which can begin no restore, no row promises restores without end, and the refusal is a clear error that changes nothing (S36).

**Test** `TestALimitedSupervisorCannotUseUpTheNumbersOfRollbacks` in `internal/meta/timeline`, which fails without the fix. It has lost its mark, and now demands the exact shares. `TestASupervisorWithoutLimitsLeavesNumbersOfRollbacksToo` is beside it.

**Cost** One limited credential can begin 7.3 million, and must then be replaced. One small record for each. Older data is read, and the counts begin at 0.

**Attack** By reading, a second reader found that the server sets the asker, that a refused request takes no number, and that a recovery's repeat has no asker, so no share stops it. The test fails without the fix.
