# A recovery does not notice a torn rollback of the first releases

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Wrong answer, by several faults: A forced recovery to disks of the first two releases does not notice a rollback that it has torn.

**Found by** Developers and their second readers (models).

**Seen** By reading. A unit test shows the cause: a shard in the middle of such a rollback has nothing to tell a recovery. No whole recovery was run.

**Cause** Those releases' traces lack the mark "whole", so [the raise drops them](old-disks.md).

**Why it is a limit** A recovery must know which rollbacks fell into the lost time, and whether each shard has all of its part. That is not on the disks:

- A shard of format 5 has no trace of a rollback that has ended, and not even a count of them.
- A trace of format 6 does not say whether the shard had its whole part. Keeping them all would have every later recovery take each old rollback for torn, and rename its target.
- Every release since level 2 has deleted those traces as it raised a shard. That result is part of the log, and cannot change.
- The timeline knows its own rollbacks, but it may be the group that went back, and its audit of that time has no positions.

Only a rollback that some shard is still in the middle of could be noticed. That would miss a shard which went back to before a finished one, so the operator would have to check all the same.

**Why it is not refused** The disks of a forced recovery are the last copy. To refuse those of the first releases would lose all their files, to avoid a mixed tree that repeating the rollback mends.
[The manual](../docs/recovery.md) says to do that. No disk that has been raised is affected.

**Test** `TestAShardOfLevelOneCanTellARecoveryOfItsRollback` in `internal/meta/shard` shows where the limit ends.

**Second reader** A model agrees, by reading. A shard that went back to before a finished rollback has no record of it, so no check could clear such a recovery. An error would have to refuse them all, and with them the last copy.
Noticing the rollbacks that are half done would narrow the case, and not end it.
