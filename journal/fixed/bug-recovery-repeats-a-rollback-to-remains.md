# A recovery rolled a shot back to a snapshot of which a part was lost, and reported the rollback as repeated

**State** Fixed.

**Seen** In the simulation. Somebody rolled back to a `before-recovery-ERA-N`, and then a crew went back to before that snapshot. The recovery left the shot with one good frame
and one from before the first rollback, and `status` did not say that it might be half done.

**Cause** A repeat is refused if its snapshot is gone. This kind stays, as `before-recovery-ERA-remains-N`, and the repeat found it by its sequence.

**Fix** Such a snapshot records the era in which it was renamed, and no rollback from before that era is repeated to it. The target is then treated as for [any lost snapshot](bug-raft-half-done-rollback-is-served.md).

**Test** `TestARecoveryRepeatsNoRollbackToTheRemainsOfARescue` in `internal/lab/sim/rescue_test.go`, which fails without the fix, as does `TestARecoveryThatBeginsAgainRepeatsNoRollbackToRemains` with the first one.

**Cost** The repeat is also left out where the remains happen to have everything.

**Attack** It was found by attacking [an earlier fix](bug-recovery-repeats-a-whole-rollback.md). A second reader read the fix, and ran no test of their own. A rollback that somebody makes to remains on purpose is still repeated, as it should be.
They suspected that the first fix, which knew the remains by their name, failed if the recovery began again in a new era. That was right where the timeline's crew had started on old disks unforced:
the second era took the remains for whole, left them their old name, and rolled back to them. A forced crew remembers that it has gone back, so there they were renamed again.
Another read the record of the era, and found no fault: it is compared with the undo snapshot of the rollback, so one that is made to remains on purpose is repeated unless they shrink again.
