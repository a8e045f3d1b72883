# Half a second take is safe if its frames were removed first, or in a copy

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** A reader of the known limits (a model).

**Seen** With no snapshot of the first take, `rm` of two frames and a new render of them left a safe shot. So did a `sync` of a mixed one.

**Cause** The count of rewrites lived in the inode, and went with it. A copy began at 0.

**Fix** From format level 3 a shard remembers its last 262,144 removed names, and hands the count on to the next file of that name. `sync` and `mirror` carry the counts, and set them in the order of the originals. [Mixed takes](../mixed-takes.md) has the options.

**Test** `TestARemovedFileHandsOnItsCountFromLevelThree` and `TestAShardForgetsItsOldestVacancy` in internal/meta/shard, `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts.

**Cost** A removal writes two more keys, and a new name reads one. They take some tens of MB for each shard, by arithmetic. A copy between two clusters lists each directory twice more, and makes one commit after another for the files that were written again. No speed was measured.
