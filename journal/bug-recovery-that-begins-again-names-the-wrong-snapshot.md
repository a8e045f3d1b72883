# After a recovery that began again, `status` named snapshots that did not have the later saves

**State** Open.

**Seen** In the simulation. A crew was forced a second time after the recovery had repeated a rollback, and before it had ended. The shot was whole. What had been saved
after the rollback was in a snapshot, but in neither of the two that `status` named.

**Cause** Each era repeats a torn rollback anew, since the earlier repeat may be lost too. The recovery keeps one snapshot's name for each rollback: the latest. The saves are in the first.

**Fix** None was tried, for lack of time. Keeping the first name would not do: that snapshot can be renamed, and other disks can bring saves that only the second has. `status` should list them all.

**Test** `TestARecoveryThatBeginsAgainNamesTheSnapshotWithTheLaterSaves` in `internal/lab/sim/rescue_test.go`, which is expected to fail.

**Cost** None.

**Known issue** If a crew goes back again during a recovery that has repeated a rollback, `status` may name the wrong snapshot for what was saved after that rollback.
Look in every `before-recovery-` snapshot of the directory before deleting any.

**Attack** There is no fix to attack.
