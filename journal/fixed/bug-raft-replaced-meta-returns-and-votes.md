# A meta that was only cut off voted again after an empty one had stood in for it

**State** Fixed.

**Found by** An independent tester of the metas' replication (a model).

**Seen** The operator took a meta for dead and started an empty one at its address, as `status` advises. That helped to confirm a save. When the first machine was connected again, the file gave ENOENT in 3 of 3 runs, and the replicas differed.

**Cause** Only a start made a member poll, and the others shook hands with any run.

**Fix** The runs of a seat are ranked, and only the highest is heard. One that hears of a higher one starts again. [The design](../one-voter-for-a-seat.md) has the argument.
The same mistake let a client count a replaced process's word when it renewed leases, so that word now says which runs it knows.
Replicas that this has already split are found by [their comparison](../comparing-replicas.md).

**Test** `internal/meta/replica/runs_test.go`, and `TestStandIns` in `internal/lab/sim`, whose network can now unplug a machine and plug it in again. The reproducer says "right".

**Cost** See the design. The ranks are stored from level 3 on.
