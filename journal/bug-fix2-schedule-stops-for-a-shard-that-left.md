# A schedule stops while a shard that has left its directory is down

**State** Open.

**Breaks** Y10, V4.

**Found by** An independent tester of the fixes (a model). The last release has it too.

**Seen** A schedule for every 2 s took one snapshot in 20 s, while a crew was paused whose last file had left the shot 6 s before.

**Cause** A schedule does nothing until all shards of its newest snapshot have applied it. That list has the shards that have left: leaving them out cured this, but [gave wrong answers after a recovery](bug-fix2-recovered-shard-haunts-a-snapshot.md).

**Proposed fix** Not tried. Take the next snapshot once the present shards have the newest, and let nothing expire until all have.

**Test** `TestAScheduleGoesOnWithoutAShardThatHasLeft` in `internal/lab/sim` is expected to fail.
