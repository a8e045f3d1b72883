# While one crew of metas is away, a new disk gets no copies of the files on the other crews' shards

**State** Open.

**Kind** Repair that stalls; broken promise.

**Promise** R10 and R11, and internal/store/reconcile.go: "askLimit keeps one shard that is away from holding up all other work".

**Needs** Two crews or more. One has no leader, as while it waits for an operator (R15), and meanwhile a store is lost or replaced. Files on the working shards stay at two copies until that crew is back.

**Seen** In the simulation, every run: with shards 1 and 3 away, the new disk has none of the versions of shards 2 and 4 after 20 minutes.

**Cause** A review lists a group's shards in order, and repeats a page until it succeeds (internal/store/reconcile.go:91 to 96). So it never gets past the first shard that is away.
Each try also holds the only reconciling loop for 5 s. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Keep a review's place for each shard, and let a shard that fails wait its turn, outside that loop. The trap: the group must still count as behind until every shard has been listed.

**Test** `TestRepairGoesOnForTheShardsThatAreUp` in `internal/lab/sim/repair_beside_absent_shard_test.go`. It is expected to fail.

**Known issue** While one crew of metas is away, repair stops for the other crews' files too. Bring that crew back first.
