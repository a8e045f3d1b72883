# A snapshot can have a later change without an earlier one

**State** Open.

**Found by** The developers listed it as [a limit](timeline-trade-offs.md). An independent reviewer (a model) judged it a bug.

**Seen** In the simulation. One task saves, and a render manager then starts another. A snapshot that is being taken has only the second task's change.

**Cause** Each shard applies the snapshot at its own time. Positions order only those clients that talk through the file system.

**Fix** Not tried in this form: a shard that has the snapshot confirms and shows no later change below its directory until all of the snapshot's shards have it.
An outage of one crew would then stop those writers too.

**Test** `TestASnapshotHasNoResultWithoutTheFrameThatWasConfirmedBeforeIt` in `internal/lab/sim`, which is expected to fail.
