# A recovery served half of a directory that had been rolled back by its name

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews, in an attack on [the renaming of half-done rollbacks](bug-raft-half-done-rollback-is-served.md). After the recovery the shot lacked its subdirectory, and in one case had its bad frames too.
`status` only said that it might be half done.

**Cause** Such a rollback replaces every directory. The recovery asked the timeline's tree on which shards the old and the new shot lie. But it had just rebuilt that tree from what was left, so the shard of the part that
the loss had cut off was not among them, and the rollback looked whole, or wholly lost.

**Fix** A restore records the shards of what it replaces and of what it makes, and its traces have them.

**Test** `TestARecoveryRepeatsARollbackByNameWhicheverCrewLosesIt` in `internal/lab/sim/moved_rollback_test.go`, which fails without the fix.

**Cost** A list of shards in each trace.

**Attack** Its author ran three layouts, with each of three crews going back. A second reader read it and ran its test, and found no fault. The list is taken before the switch removes the old directories, and again at the end.
