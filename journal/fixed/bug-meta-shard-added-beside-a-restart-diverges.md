# A restart during `shards add` left the new shard's replicas with different records

**State** Fixed.

**Found by** an independent tester of the metadata (a model).

**How it showed.** The timeline's leader was restarted while a new shard took in its starting state. `shards add`
succeeded, and `fsck` then reported that meta as outvoted for the shard. No wrong answer was seen.

**Cause.** A new leader makes the seeding begin again, and the shard deletes its keys. A comment said that memory had
been left alone, but the first attempt had filled the cache `records.recent`. The second attempt found each tree link
there, and stored it as moved. The replica that had restarted had no cache, and stored it as new.

**Fix.** Wherever the seeding changes keys past memory, it reloads all memory (`update.reload`), as a restart would.
Clearing only that cache would have left the trap for the next one.

**What failed.** I first made the fix at every level, since the old result was not deterministic anyway. But a
recorded log of an early release has a seeding that began again, and its replay changed. So the fix begins at level 3.
A cluster that the bug has harmed needs nothing new: the comparison of replicas finds the one that differs.

**Tests.** `TestASeedingThatBeginsAgainGivesEveryReplicaTheSameRecords` restarts a replica before each page.
`TestNoCommandDependsOnWhatIsOnlyInMemory` is for the whole kind: it replays all recorded logs, of the timeline and of
the shards, on a machine that is loaded afresh before every command. Without its exception for seedings before level 3, it
finds this bug. It found no other.

**Cost.** None.
