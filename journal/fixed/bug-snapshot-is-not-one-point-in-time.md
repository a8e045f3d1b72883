# A snapshot could have a later change without an earlier one

**State** Fixed, from level 3 on.

**Found by** The developers listed it as [a limit](../timeline-trade-offs.md). An independent reviewer (a model) judged it a bug.

**Seen** In the simulation. One task saves, and a render manager then starts another. A snapshot that is being taken has only the second task's change. So it was with pins and the cuts of backups.

**Cause** Each shard applies the snapshot at its own time. Positions order only those clients that talk through the file system.

**Options**

| | Why not, or what it costs |
|---|---|
| A shard that has the snapshot confirms and shows no later change until all have it. | Every kind of read must wait too. While one crew is down, an hourly snapshot of a show would stop that show's writers on all crews. |
| Every commit first asks the timeline for its position. | A round trip for each save, and no save without the timeline. |
| **Only a shard that has been told to expect a snapshot asks.** | The snapshot needs an answer from its shards before it is taken. A crew that is down holds up nobody else. |
| Tell the shards by an event. | Two more commits for each snapshot, and state that seeds and recoveries must carry. A new leader would not need the timeline. |

**Fix** The timeline's leader puts the snapshot's shards on *alert* before it proposes it (`timeline/alerts.go`). On alert, a shard's leader asks the timeline for its position before each commit, and catches up (`shard/alert.go`).

Let T be the moment at which the timeline commits the snapshot. Whatever a shard has applied before T is in it. A commit that arrives after T meets a leader that is on alert, or that has had the answer "none to come" with a position past the snapshot.
Either way it falls after. Three things keep that true:

- A leader confirms an alert with its majority, and each new leader starts on alert.
- The timeline's leader answers only after its own majority has, and counts a snapshot as to come until its command is applied.
- A directory can gain a shard meanwhile. So the command lists the shards that have answered, and takes no snapshot that has another.

**Test** `one_point_test.go` and `TestRelay` in `internal/lab/sim`. The four planted bugs `snapshot-alert-*` and `snapshot-takes-effect-late` show that they can fail.

The earlier checks [mostly missed](../campaigns.md#planted-bugs) a snapshot that takes effect late, because their clients use several shards and so carry the newest position to a late one.
Each client of the relay keeps to one shard. It caught that planted bug within its first ten snapshots, in both seeds that were tried. A first form of a directed test missed its bug for a like reason: heartbeats carry positions too.

**Cost** A snapshot takes one more call to its shards, with no sync. Commits on those shards take one more call to the timeline while it is being made.
A shard's new leader commits nothing until it has reached the timeline, and nor does a shard whose timeline fails in the midst of a snapshot.
While a shard is down, no snapshot with a part there enters the timeline, where one used to wait in it. Nor does a rollback begin whose undo snapshot has a part there.

**Attack** An independent tester (a model) checked 2,346 snapshots and pins over 33,500 chained writes on real processes, with kills, pauses, TLS, an added shard and an upgrade. None was wrong, against 10 of 522 in the last release.
The tester found two regressions: [a wrong date](bug-fix2-waiting-snapshot-is-misdated.md) and [a misplaced undo snapshot](bug-fix2-moved-undo-blocks-a-rollback.md).
With the timeline's crew down and a shard's leader stopped, a save on that shard waited for over 25 s, where it took 37 ms. That is the cost above.
