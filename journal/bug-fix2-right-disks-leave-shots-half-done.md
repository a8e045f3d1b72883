# With the right disks back, a whole shot stays set aside

**State** Partly fixed: not always where the first recovery has repeated the rollback.

**Known issue** Hang or false error: If a recovery on the wrong disks has repeated a rollback, the right disks can leave its target at `NAME.half-done-ERA`, whole or with parts in `lost+found`.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** Old disks were started by mistake, and then the right ones. A clone, or a rollback that could not be repeated, is whole again but stays at `NAME.half-done-ERA` (O42). ced2b657 left a part in `lost+found`.

**Cause** Nothing took back that rename, and the shards dropped the trace by which the restore could be found whole.

**Fix** From level 3 on the shards shelve the trace, with both names (`timeline/torn_shelf.go`). If a shard of the restore, or that of its name, goes back to before the renaming, the next recovery gives the old name back, if it is free, and judges the restore afresh.
Accepting a recovery forgets the names that it has removed, so afterwards no disks make the target whole.

**Its tester** (a model) found two regressions, both mended. The loss of any crew reopened the trace, so a shot that had been made whole was set aside again (`TestAMendedShotKeepsItsNameThroughTheLossOfAThirdCrew`).
And a reopened rollback could be repeated over a save that lay in the first recovery's `lost+found`, so none is repeated now (`TestASecondRecoveryRepeatsNoRollbackThatWasSetAside`).
A shot that was mended by hand, and not by a rollback, is still set aside again if the shard of its name goes back that far.

**What is left** If no save can be seen in the target, a repeat may replace the sound copies too. With the right disks the names then lead to copies that are gone, the saves below those show up, and the next repeat is refused.
The shot is then rightly called half done, but it was the first recovery that broke it. That was 2 of the first 150 random rollbacks, and none of 330 others. After two rollbacks, its tester saw the shot stay aside in 9 of 21 runs. Refusing all such repeats would set aside many shots that are now made whole, and was not tried.
A whole shot is also set aside if somebody has renamed or removed a name across the crews, whose parts are now of different tries. The repeat cannot tell that from a name that the first recovery has cost.

**Test** `TestATornRollbackIsServedWithEveryNameAndEveryKeptSave` in `internal/lab/sim` fails without the fix, and `TestTheRightDisksGiveACloneItsNameBack` has the first reproducer's case. `TestTheRightDisksMendARollbackThatWasRepeated` shows the rest, and is marked.

**Cost** Such a trace stays, like that of a whole restore.
