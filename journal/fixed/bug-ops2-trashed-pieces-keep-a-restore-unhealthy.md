# Coded pieces in the trash kept a restored cluster unhealthy

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** 2 of 2 runs. A backup from before erasure coding was restored, accepted, and restored again. `status` then said for good that stores might have the only copies of data that a backup needs, and no store could be removed.

**Cause** A store reports a group as unshared if it has bytes of it, and those include the trash. For a set that the map lacks, the timeline needs a width before it can form it again. The store seeks that in a listing, which skips the trash. So the set was never formed.

**Fix** A group of which a store has only trash is not unshared (`internal/store/store.go`, `unshared.go`). No store copies trash, so a group that the map does have already counted as shared in that state.

**Cost** None.

**What is left** By reading, and not tried: the same report lasts until the recovery is accepted if a forgotten set has live pieces, and no store has a description of it or of any later set.

**Test** `TestTrashOfSetsThatABackupLacksLeavesItsRestoreHealthy` in `internal/lab/sim`, which fails without the fix.
