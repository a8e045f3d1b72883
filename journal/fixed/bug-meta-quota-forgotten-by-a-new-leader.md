# A shard's new leader took a full quota for empty

**State** Fixed.

**Found by** An independent tester of the metadata servers (a model).

**Seen** 3 of 3. A quota was used up on one shard, whose crew was then paused. After another shard's leader had been restarted, one mount filled the quota to 190% there.

**Cause** Only the leader's memory had the other shards' reports.

**Fix** At each tick a leader commits what has changed in those reports. A new leader asks every shard before it judges anything, and counts one that is silent for a second with its stored report.
A shard that has just been added gets that report from the others. Waiting for every shard would have let one crew's outage stop all growth under every quota.

**Test** `TestAQuotaStaysFullWhileTheShardThatFilledItIsSilent` in client, for a new leader and for a new shard.

The finder's script needs two crews, so it was run with `--seats 3` added.

**Cost** It needs level 3. Up to four more commands a second on each shard while usage changes. With quotas, a new leader's first commits wait a second if a shard is away.
