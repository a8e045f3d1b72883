# A recovery rolled a shot back to a snapshot of which a part was lost, and reported the rollback as repeated

**State** Fixed.

**Seen** In the simulation. Somebody rolled back to a `before-recovery-ERA-N`, and then a crew went back to before that snapshot. The recovery left the shot with one good frame
and one from before the first rollback, and `status` did not say that it might be half done.

**Cause** A repeat is refused if its snapshot is gone. This kind stays, as `before-recovery-ERA-remains-N`, and the repeat found it by its sequence.

**Fix** A recovery repeats no rollback to a snapshot that it has itself renamed so. `status` says that it may be half done, as for [any lost snapshot](bug-raft-half-done-rollback-is-served.md).

**Test** `TestARecoveryRepeatsNoRollbackToTheRemainsOfARescue` in `internal/lab/sim/rescue_test.go`, which fails without the fix.

**Cost** The repeat is also left out where the remains happen to have everything.

**Attack** It was found by attacking [an earlier fix](bug-recovery-repeats-a-whole-rollback.md). A second reader read the fix, and ran no test of their own. A rollback that somebody makes to remains on purpose is still repeated, as it should be.
By reading, a recovery that begins again in a new era just after renaming the rescue would not know the name, and would repeat. Its undo snapshot then keeps what was live.
