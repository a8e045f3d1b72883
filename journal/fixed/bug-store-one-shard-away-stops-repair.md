# While one crew of metas is away, a new disk gets no copies of the files on the other crews' shards

**State** Fixed.

**Kind** Repair that stalls; broken promise.

**Promise** R10 and R11, and internal/store/reconcile.go: "askLimit keeps one shard that is away from holding up all other work".

**Needs** Two crews or more. One has no leader, as while it waits for an operator (R15), and meanwhile a store is lost or replaced. Files on the working shards stay at two copies until that crew is back.

**Seen** In the simulation, every run: with shards 1 and 3 away, the new disk has none of the versions of shards 2 and 4 after 20 minutes.

**Cause** A review lists a group's shards in order, and repeats a page until it succeeds (internal/store/reconcile.go:91 to 96). So it never gets past the first shard that is away.
Each try also holds the only reconciling loop for 5 s. (Line numbers are those of 34e1abb.)

**Fix** A review keeps a place for each shard. A shard that has once not answered in 5 s is *away*: questions to it fail at once, and a loop of its own waits for it (`internal/store/silent_shards.go`). That frees the loops that repair and judge, too.
A review with only such shards left stays open, so its group still counts as behind. It lists the other shards again whenever a new review would have.

**Test** `TestRepairGoesOnForTheShardsThatAreUp` in `internal/lab/sim`, and `TestAShardThatIsAwayHoldsUpOnlyItsOwnVersions` in `internal/store`. Both were seen to fail without the fix. The original reproducer passes.

**Cost** Each shard that goes away holds a store's loops up once, for 5 s.

**Attack** A second reader cut a blank store's listings of four shards at random, for up to 20 s at a time, in four simulated runs. It never called itself caught up early. The simulation's test fails without the fix.
