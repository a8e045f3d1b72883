# An owner's rollback can undo others' work that the first releases moved in

**State** Fixed.

**Found by** Developers and their second readers (models).

**Seen** In a unit test, such a directory seems always to have been in the shot (T20).

**Cause** The releases with meta disks 5 and 6 kept no record of moves.

**Fix** A raise from those straight to level 3 or higher notes its position, as a recovery does. For an older snapshot, every subdirectory then counts as moved in.
The raise to level 2 noted none. So the raise to level 4 does, if no position is noted yet, and the timeline's first disks had format 5 or 6.
A backup does not say what those were, so any cluster that was restored before level 4 counts too. The leader decides, and its command carries the outcome:
the first format is in each member's identity file, and replicas that disagreed on it would part.

**Test** `older_moves_test.go` in `internal/meta/timeline`. `TestAMoveByTheFirstReleasesCountsAfterTwoUpgrades` failed before.

**Cost** On such a cluster, an owner's rollback to a snapshot from before `upgrade finish` does only what she could do by hand in the subdirectories. Root can do the rest. Other clusters pay nothing.
