# A shard that was put back to the middle of a recovery could get a loop in its tree, and hang

**State** Fixed.

**Kind** Hang, on all replicas of the shard and again after each restart.

**Needs** A crew's disks that were copied during a recovery, before that moved a directory out of another. The former parent is later moved into its former child. The crew is then put back on those disks, while the timeline still has all the events since.

**Seen** By a second reading of the [sizes of directories](../directory-sizes.md), and then in a test of the shard's machine alone. No cluster has shown it.

**Cause** A lost shard skips the events that mend its tree, but applies later moves, which the timeline has checked against the mended tree. Since the sums, every change to an inode climbs to the root.

**Fix** Until a recovery is over, a shard skips a move that would make a loop. The recovery then mends the tree.

**Test** `TestALostShardMakesNoLoopInItsTree` in `internal/meta/shard`.

**Cost** One more climb for each move during a recovery.
