# An owner's rollback can undo others' work that the first releases moved in

**State** Partly fixed.

**Found by** Developers and their second readers (models).

**Seen** In a unit test, such a directory seems always to have been in the shot (T20).

**Cause** The releases with meta disks 5 and 6 kept no record of moves.

**Fix** A raise from those straight to level 3 notes its position, as [a recovery does](bug-recovery-forgets-that-a-tree-was-moved-in.md). For an older snapshot, every subdirectory then counts as moved in.

**Left** The raise to level 2 noted no position. Using that of the raise to level 3 would refuse owners' ordinary rollbacks to every snapshot of the last release. Deleting the first releases' snapshots ends the bug.

**Test** `older_moves_test.go` in `internal/meta/timeline`. Its first test fails without the fix, and its second is expected to fail.

**Cost** After such an upgrade, an owner's rollback to an earlier snapshot does only what she could do by hand in the subdirectories. Root can do the rest.
