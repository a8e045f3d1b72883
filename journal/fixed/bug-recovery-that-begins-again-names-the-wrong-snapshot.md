# After a recovery that began again, `status` named snapshots that did not have the later saves

**State** Fixed.

**Seen** In the simulation. A crew was forced a second time after the recovery had repeated a rollback, and before it had ended. The shot was whole. What had been saved
after the rollback was in a snapshot, but in neither of the two that `status` named.

**Cause** Each era repeats a torn rollback anew, since the earlier repeat may be lost too. The recovery keeps one snapshot's name for each rollback: the latest. The saves are in the first.

**Fix** Each such snapshot records which rollback was repeated. When the recovery ends it looks them all up, so it also finds those of which the timeline's own record was lost. `status` has a line for each, under its present name.
Keeping the first name would not do: that snapshot can be renamed, and other disks can bring saves that only the second has.

**Test** `TestARecoveryThatBeginsAgainNamesTheSnapshotWithTheLaterSaves` in `internal/lab/sim/rescue_test.go`, which fails without the fix.

**Cost** The command that ends a recovery reads all snapshots once. `status --json` may list one rollback several times.

**Attack** A second reader put the timeline's crew, or the lost crew again, back on old disks at up to eight moments of a repeat. `status` always named a snapshot with the later save. It may also say of a repeat that was cut short that it
may be half done, though the next made it whole. A recovery that has ended is another matter: the next does not name its snapshots again, even if nobody had accepted it. They stay in `.snap`.
