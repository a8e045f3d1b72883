# One truncation by a render node stopped a shard on all its replicas, and a restart did not help

**State** Fixed.

**Seen** An ordinary user gave a file of 4,096 objects 1,000 links at depth 2,000, took a snapshot of each link's directory, and truncated it.
Other shots' saves and snapshots then got no answer.

**Cause** The search for the snapshot that holds an old version climbed the shared ancestors again for each link. The sweep repeated that search for each
of its 256 objects. The leader weighs commands by today's tree, and saw neither factor.

**Fix** Three parts, which also cure [many links](bug-snap-stall-many-links.md).

- The search goes back in time (`realm.Table.NewestOfAny`). In that order one number says how much of a directory has been searched. Remembering
  the widest span for each end of a span was built before, and is defeated by directories that move between snapshots.
- A command searches once for all the objects of a file that died together. After 8 MiB of such searches it leaves further files to trimming,
  or keeps an object that a cut hides for a snapshot that does not need it.
- Apply counts its work (`internal/meta/shard/records/work.go`). Commits, batches of events, edits, discards, sweeps of sessions and trimming end at a budget. A step of several files cannot be split, and
  refusing it would lose writes. So if its searches are too much, earlier commands store its files unchanged, which deals with their past (`settle`).
  The count does not depend on caches that outlast a command, nor on the order of maps.

**Test** `TestSharedAncestorsAreSearchedOnce` in `internal/realm`, `TestTheObjectsOfAFileShareOneSearch` in `internal/meta/shard/records`, and in `internal/meta/shard/work_test.go`
`TestACommitEndsWhenItsSearchesHaveSpentItsBudget`, `TestAStepOfManyCostlyFilesIsSettledInSeveralCommands`, `TestASaveLeavesSearchesBeyondItsBudgetToTrimming` and
`TestABatchOfEventsEndsWhenItsSearchesHaveSpentItsBudget`. Each failed with its part of the fix taken out. `TestASaveBeyondItsBudgetKeepsHiddenObjectsForTheSnapshotsThatNeedThem` checks the objects that are kept.
The original reproducer says "right": the save and the snapshot took under a second.

**Cost** Meta disk format 7, since an older node would end a logged command elsewhere. Beyond the budget, objects that a truncation has hidden can take space until a later snapshot is deleted.
What remains is that [one search is never split](../bug-one-search-is-never-split.md).

**Attack** A second reader followed each place that counts work, and found none that depends on a cache, on the leader or on the order of a map. The reproducer says "right" again.
Snapshots between the tries of a step, and objects filed under a half-trimmed snapshot, lost nothing (`TestSnapshotsBetweenTheTriesOfAStepHoldNoneOfIt`, `TestObjectsThatAreFiledUnderAHalfTrimmedSnapshotAreNotPassedOver`).
One gap was found: a new copy counted as one edit, however large its inode. It now counts by its weight. `TestEditsAndDiscardsOfLargeInodesEndAtTheirBudget` failed without that, and without either budget.
The budget for discarding entries still has no test.
