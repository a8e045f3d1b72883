# Listing schedules, deeds or snapshots in a deep tree holds up a whole group

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../../docs/resource-limits.md#every-call). A supervisor of one shot made 2,046 levels, 256 schedules at the bottom, and 10,000 snapshots. One call of Schedules then took 2.4 s, a page of Deeds 1.1 s, and one of Snapshots 0.8 s.
All of that was in one View, so no command of the timeline, or of that shard, could be applied. The last needs only a render credential. Catalog and TimelineStatus are built in the same way.
A rollback or a clone searched all snapshots of any directory as it was applied, which took about 10 ms on every replica. Each Exclusive and ChangedInodes loads the table of all snapshots, and any number could run at once.

**Cause** A page was bounded by lines or bytes, but each line takes a climb to the root.

**Fix** The timeline reads these lists from a frozen state. Its leader finds a restore's snapshot in the same way, and puts the name in the command. A shard judges 64 snapshots in a View.
A client credential has two such reads running in each group, and waits for its barrier or its snapshot before it takes a turn.
The calls take as long as before. They were [charged by that time](bug-lists-and-diffs-are-not-charged.md) only later.

**Test** `TestCommandsGoOnWhileAListIsRead` in `internal/meta/timeline`, which fails without the fix for all but Deeds, where it cannot see the old fault. `TestOneViewJudgesFewSnapshotsForALimitedCaller` and `TestACredentialRunsFewSearchesAtOnce` in `internal/meta/shard`
test the new code, and don't compile without it. `TestALimitedClientsListOfSnapshotsIsWhole` in `internal/lab/hostile` checks that nothing is skipped. No test shows that applying a restore takes no search.

**Cost** A frozen state for each of these calls, and for each poll of a restore. With TLS, the diffs of machines that share a credential go two pages at a time on each shard. Neither was timed.

**Attack** Read: a repeated Restore gets its ticket's answer before the name is looked at, and a name that was used again has another sequence. Schedules are keyed by id, so the order is the same.
A node's listener waits for its handlers before the disk is closed. A list of snapshots that takes several Views skips none that lived throughout.
A frozen state loses its keys if a deposed leader installs its successor's. TimelineStatus would then have crashed on missing totals, within a window of microseconds. That is mended, and `TestAStateThatHasLostItsKeysHasNoRecovery` crashes without it.
A shard's Audit, Locate, Exclusive and ChangedInodes were run on a state that lost its keys at one read after another, and none crashed.
Two more reads of this kind were found: [a listing in a snapshot](bug-listing-a-snapshot-stops-commits.md), and [Locate](bug-locate-holds-every-use.md).
