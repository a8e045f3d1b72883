# The start of a rollback stopped the whole shard for 20 s if many deep files were open for writing

**State** Fixed.

**Seen** With 24,000 files open 2,000 levels below a shot, its rollback held up another mount's small save for 17 to 22 s.

**Cause** One event voided all the leases, since the very next one was the undo snapshot. Besides, the leader climbed from every leased file when it looked for the writers to flush,
and from each of their directories when it pushed contexts, while commands waited.

**Fix** The timeline freezes the target, the shards void its leases in commands of 1 MiB (`internal/meta/shard/void.go`), and a further entry takes the undo snapshot. That is from [the refused work](../refused-work.md), with
the budget moved into Apply. A frozen tree grants no lease, so one pass finds them all. A write that is confirmed meanwhile lands before the undo snapshot, and that snapshot
aborts the attempts across shards that were prepared before it. Voiding after the snapshot would be wrong, since the plan reads from it which leases are void.
The leader's two searches now climb from each directory once (`Below`, `HoldersSince`).

**Test** `TestARollbackVoidsLeasesInCommandsOfBoundedWork` in `internal/meta/shard/work_test.go` failed without the budget. `internal/lab/sim/void_test.go` acts between the freeze and the undo snapshot.
`TestQuestionsThatShareAClimbGetTheirOwnAnswers` checks the leader's searches for their answers, and not for their cost. The original reproducer says "right": the slowest save took 0.11 s.

**Cost** Wire 4 and meta disk 7. A rollback takes one more round to its shards and one more entry of the timeline. A recovery from lost metadata in that moment cancels it, and the tree stays as it was.

**Attack** A second reader found that a snapshot could take the undo snapshot's name after the freeze, so that the rollback failed when its writers had lost their leases.
The name is now reserved: such a snapshot waits, and then gets EEXIST as it did before (`TestASnapshotCannotTakeTheNameOfAnUndoSnapshotThatIsStillToCome`, which failed without that).
EEXIST remains if the target leaves the snapshot's directory in that moment, and has a snapshot of that name itself. The client then tries another name, unless its caller chose one, which no command does.
The cancelling costs writers nothing, since a recovery ends every session. It was kept, because an undo snapshot would be taken of shards that do not yet agree.
A crash of all metas before the undo snapshot, and either of two crews going back to that moment, left all of the rollback or nothing (`internal/lab/sim/void_test.go`). The reproducer says "right" again.
