# A snapshot that had waited for a shard had saves from after its date

**State** Fixed.

**Found by** An independent tester of the fixes to snapshots (a model).

**Seen** `snapshot list` and Previous Versions gave the time of the request, but the snapshot showed the tree at the end of the outage.

**Cause** The client set the date once. Since [snapshots are one point in time](bug-snapshot-is-not-one-point-in-time.md), they enter the timeline only when their shards answer.

**Fix** From level 3 on, the timeline dates a snapshot by the command that takes it, and an undo snapshot by the one that freezes its tree. A command gets its time after the wait for the shards, which mends pins, schedules and backups too. A time in a name is still that of the request.

**Test** `TestASnapshotThatHasWaitedHasTheDateOfItsContents` in `internal/lab/sim`, which fails without the fix.
