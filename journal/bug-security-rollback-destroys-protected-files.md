# An ordinary user destroyed files in a directory that she could not even enter, by rolling back her own

**State** Fixed.

**Seen** She made `mine`, took a snapshot, moved `sq12` into it, rolled back, and deleted the undo snapshot. Root's `sq12/published` (0700) was gone for good.

**Cause** Only the owner of the top directory was checked. Anybody can own one, and move other people's trees into it.

**Fix** The request carries the user and her proved groups. While the tree is frozen, the timeline's leader judges the comparison with the undo snapshot (`compare.CheckRights`): she must own the directory, and in any
directory that has come below it since the snapshot she must be able to make each change by hand. The client makes the same check first, so that a refusal costs writers nothing.

"It was below hers in the snapshot" is not enough, since she could borrow a tree for one snapshot, put it back, and move it in again weeks later. And two snapshots cannot tell a directory that a render
made below hers from one that she moved in. So the timeline remembers each directory's latest move (`internal/timeline/arrivals.go`). A rollback of one name removes the whole directory that has it, so that must have been made
there since the snapshot.

What others write below her directory after the snapshot, she may still roll back, as the documents promise. That includes a tree which she had moved in before.

**Test** `TestAnOwnerCannotRollBackWhatSheMovedInAndMayNotChange` and `TestTheTimelineJudgesWhatIsMovedInAfterTheClientsCheck` in `internal/lab/sim/rollback_rights_test.go`, and `TestMounts/rollback-users`. They failed without
the check. `TestAnOwnerRollsBackWhatOthersDidBelowHerDirectory` shows what stays allowed. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol, and a new field in the timeline's directories; moves from before the upgrade are not known. An owner's rollback walks what it removes twice more, and asks the timeline once for each changed directory
that she could not change by hand. Moving a directory reads its ancestors three more times. Only root can now roll back a protected directory that has moved several times inside the tree, between different
levels, or one that existed in the snapshot and has since taken the place of the name that is rolled back.

**Attack** Not yet.
