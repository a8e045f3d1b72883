# A repeated rollback puts old copies where later saves were

**State** Open.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A rollback brought a subdirectory back as a copy on one crew, in a shot on the other, and somebody saved in it. The shot's crew went back to before the rollback. The save is now only in `/lost+found.ERA`, and its path gives the old contents. ced2b657 does so too.

**Cause** The mend moves the nameless copy to `/lost+found.ERA` before the repeat, which compares only its target, and so makes a second copy.

**Fix** None yet. We had the repeat search that directory for changed copies, and set the target aside if it found one. That took the shot's path away and still left the save where it was, and `TestARecoveryRepeatsAHalfDoneRollback` demands the path. So it was undone.

A second attempt (042199c8 and 1d6ad0b6) matched copies by their tags, and had each kept one take the place of its twin after the repeat. It was undone too, since its tester found two worse bugs.
A file that the rollback had moved, and not copied, stayed in the twin, so the shot was served without it. And a second recovery brought a twin back at a name that a user had deleted.
Both look mendable: take every entry out of a twin, and list no twin as taken. That tester also found that `TestARecoveryRepeatsAHalfDoneRollback` demands this bug in its cases by name.

**Test** `TestASaveInACopyThatHasLostItsNameKeepsItsPath` in `internal/lab/sim`, which is expected to fail.

**Cost** None.
