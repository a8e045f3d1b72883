# A forced recovery that lost nothing left a shot without any of its scheduled snapshots

**State** Fixed.

**Seen** In the simulation. A schedule kept the last 5, a crew waited for six periods and was then forced, and none was left.

**Cause** A schedule took a snapshot and expired an old one in one command, and waited for no shard. During the outage it traded whole
snapshots for ones that the waiting shard had not applied, and the recovery deleted all of those.

**Fix** A schedule does nothing in a directory until every shard concerned has applied its newest snapshot there. So it expires only what an
applied snapshot displaces, and takes no second one meanwhile. The expiry names that successor, and is void if it has gone. A round first gives
every directory its turn, and only then waits for shards, until the next slot at most. So one crew's outage holds up no other directory.

**Test** `TestAScheduleTradesNoSnapshotForOneThatARecoveryDeletes` in `internal/lab/sim/old_disks_test.go` fails without the fix. The reproducer passes.

**Cost** Two commands of the timeline for each scheduled snapshot, where there was one. A directory has one snapshot more than it keeps until the
round ends. The periods of an outage get one snapshot between them.

**Attack** A second reader read how a round meets a change of leader, a deleted successor and a shard that is down, and found nothing. The planted bug was
caught by its new test, and the reproducer passed again.
