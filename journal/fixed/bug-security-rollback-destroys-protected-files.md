# An ordinary user destroyed files in a directory that she could not even enter, by rolling back her own

**State** Fixed.

**Seen** She made `mine`, took a snapshot, moved `sq12` into it, rolled back, and deleted the undo snapshot. Root's `sq12/published` (0700) was gone for good.

**Cause** Only the owner of the top directory was checked. Anybody can own one, and move other people's trees into it.

**Fix** The request carries the user and her proved groups. While the tree is frozen, the timeline's leader judges the comparison with the undo snapshot (`compare.CheckRights`): she must own the directory, and in any
directory that has come below it since the snapshot she must be able to make each change by hand. The client makes the same check first, so that a refusal costs writers nothing.

"It was below hers in the snapshot" is not enough, since she could borrow a tree for one snapshot, put it back, and move it in again weeks later. And two snapshots cannot tell a directory that a render
made below hers from one that she moved in. So the timeline remembers each directory's latest move (`internal/meta/timeline/arrivals.go`). A rollback of one name removes the whole directory that has it, so that must have been made
there since the snapshot.

What others write below her directory after the snapshot, she may still roll back, as the documents promise. That includes a tree which she had moved in before.

**Test** `TestAnOwnerCannotRollBackWhatSheMovedInAndMayNotChange` and `TestTheTimelineJudgesWhatIsMovedInAfterTheClientsCheck` in `internal/lab/sim/rollback_rights_test.go`, and `TestMounts/rollback-users`. They failed without
the check. `TestAnOwnerRollsBackWhatOthersDidBelowHerDirectory` shows what stays allowed. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** Protocol, and a new field in the timeline's directories; moves from before the upgrade are not known. An owner's rollback walks what it removes twice more, and asks the timeline once for each changed directory
that she could not change by hand. Moving a directory reads its ancestors twice more, and stores up to 32 pairs of numbers with it. Only root can now roll back a protected directory that has moved more than
32 levels below the top, or one that existed in the snapshot and has since taken the place of the name that is rolled back.

**Attack** A second reader could not get a tree past the check with an exchange, with a directory that went out to fetch it, or with a rollback further up. Those are now cases of the test. Hard links and copies
were only read. But three kinds of honest rollback were refused. Each is fixed, with a test in the same file that failed before:

- A render's directory had moved twice inside hers. A move now records the arrival below each of the 32 nearest common ancestors, and `TestArrivalsAreExactAfterAnyMoves` compares that with a model.
- A render removed its scratch directory while the client checked the live tree, and the timeline's "not below yours" was taken for "moved in".
- The directory that came in was her own, and read-only.

By the code, the record is one for each directory, and is transferred with the rest of the state. A forced recovery of the timeline records anew the moves that it mends. If the lost entries both made a directory
and moved it in, or took one out and back, that move is forgotten. The original reproducer passed on the merged code.

A third reader read the three mendings, and found no tree that they let through. Only the client's early check excuses what has left the tree, since the timeline's compares two snapshots.
A directory of her own counts as writable only if she can reach it, and then she could change its mode.
