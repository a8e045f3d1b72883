# A schedule stops while a shard that has left its directory is down

**State** Fixed.

**Breaks** Y10, V4.

**Found by** An independent tester of the fixes (a model). The last release has it too.

**Seen** A schedule for every 2 s took one snapshot in 20 s, while a crew was paused whose last file had left the shot 6 s before.

**Cause** A schedule does nothing until all shards of its newest snapshot have applied it. That list has the shards that have left: leaving them out cured this, but [gave wrong answers after a recovery](bug-fix2-recovered-shard-haunts-a-snapshot.md).

**Fix** The next snapshot is taken once the present shards have the newest. Nothing expires until all have it.

**What failed** At first, snapshots that some shard lacked could expire, so as not to pile up. An independent tester (a model) showed that a new leader takes all for such, and expired the last whole ones.

**Test** `TestAScheduleGoesOnWithoutAShardThatHasLeft` in `internal/lab/sim` has lost its mark. `TestNoSnapshotExpiresWhileAShardThatHasLeftIsDown` covers the expiry.

**Cost** Meanwhile the directory's snapshots pile up.
