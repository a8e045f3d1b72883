# After a crew started on old disks under running mounts, a write landed in another client's file, and a snapshot changed

**State** Partly fixed.

**Seen** In the simulation. A new file got a lost file's inode number, and a write through an old descriptor succeeded in it. When only a shard's crew
went back, it applied a snapshot again, which had held 4 frames and now held none.

**Cause** The only evidence of a lost history was the timeline's position, which a shard's commits do not move. And the timeline took a shard that asked
for earlier events again for a slow one.

**Fix** A shard's replies carry a point of its log (see [the stores' side](bug-raft-old-disks-make-stores-delete.md)), and a client shows the latest in every
request. A shard that lacks it is lost, and a recovery begins. Ending only that client's session would have left it with inode numbers that mean other
files. A client's word must not halt the cluster, so the shard seals each point with the cluster's secret, and believes only its own seal.

The timeline is a witness too. It gives a shard's new leader no event until that has vouched for the last point that the timeline saw. It commits that
point before a snapshot counts as applied, and otherwise once a second, so a change of its own leader forgets nothing that a snapshot depends on.

**Test** `TestAWriteToALostFileReachesNoOther` and `TestAShardOnOldDisksAppliesNoSnapshotAgain` in `internal/lab/sim/old_disks_test.go` fail without the fix.
`TestAForgedPointBeginsNoRecovery` covers the seal. The reproducer passes.

**Cost** About 40 bytes in each request to a shard and in most replies, and at most one HMAC for each command. A snapshot waits for one more commit of the timeline,
which gets one such command from each shard. A shard's new leader needs one more round trip before its first event. None of this has been timed.

**Known issue** If the virtual machines of a whole crew are put back with their *memory*, the loss can go unnoticed, and numbers of lost files are then used again.
That needs the crew to redo as many commands as it lost before any witness reaches it. Boot such machines afresh.

`TestAShardVouchesForNoPointOfAnotherHistory` in `internal/shard/witness_test.go` shows that, and is expected to fail.

**Attack** A second reader tried to close that case. Such a leader keeps its reign, so its log seems to have the lost point once it has passed that index. The timeline's leader now
remembers the last index that it has told each store, and halts if a store knows a later one, however far the log has got. Only a reign's own leader tells of it, so
no other can make that proof false. `TestAPointThatTheTimelineNeverToldBeginsARecovery` in `internal/lab/sim/witness_test.go` fails without that. It plays such a store, since the
simulation cannot put memory back. It costs a number in each of the timeline's points, and one in memory for each store.

The attempt does not close the case. It is no help if the leader changes before any store has spoken, nor to a crew without the timeline, whose shards tell points to callers
that they do not know. A digest of the log in each point would cover those only if the group kept a digest for every command, for good, since a witness may have been
silent for any time. No point from a client could halt a shard without its seal.

A third reader read that attempt for ways to a false recovery, and found none. A point names the store that was told of it, so a new id or a copied disk changes nothing.
A repeated `Join` is a command of its own, and its point is told like any other. A leader that proposes its reign again draws a new number, before it serves anybody.

**Verdict** A fourth reader finds no safe fix left that closes the case, though none is proved impossible. The restored crew has the same reign, memory and random state, so only the commands themselves tell the two histories apart.

- A digest for every command would close it, at 8 bytes or more each, for good, in every copy of the group. To keep only the recent ones narrows the case. To take an older point for a loss would halt a sound cluster whenever a store returns from a long repair.
- To remember what each session was told, as the timeline does for stores, ends with the leader's memory. In the replicated state it would make a write of every read.
- New reigns at intervals, or on a jump of the clock, leave the time in between, and would draw their numbers from the restored random state.

The first trades a fault that needs a whole crew's memory put back for growth without bound in every cluster, and was not built.
