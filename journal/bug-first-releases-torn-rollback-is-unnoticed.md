# A recovery does not notice a torn rollback of the first releases

**State** Open.

**Found by** Developers and their second readers (models).

**Seen** By reading. A unit test shows the cause: a shard in the middle of such a rollback has nothing to tell a recovery. No whole recovery was run.

**Cause** Those releases' traces lack the mark "whole", so [the raise drops them](old-disks.md).

**Fix** None was built. Keeping them all would have every later recovery take each old rollback for torn. Keeping only the unfinished ones misses a shard that went back to before a finished one.

**Test** `TestAShardOfTheFirstReleasesCanTellARecoveryOfItsRollback` in `internal/meta/shard` is expected to fail. The same steps pass at level 1.
