# After a second loss, a recovery repeated a whole rollback, or renamed a whole directory

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews. Two that had no part in a rollback went back to before it, one after the other. The second recovery rolled the show back again, so later work left the live tree for a `before-recovery-` snapshot.
A shot that had been moved out of the show was renamed as half done.

**Cause** The first crew never gets the rollback's trace again. Once a new subdirectory gave it a part of the target, that looked like a lost part of the rollback.

**Fix** A rollback that has ended is judged by the shards that it recorded, not by those of the present tree. A directory that was moved out is whole if all its shards have the trace of that move, and none has gone back to before the restore's end.

**Test** `TestASecondLossLeavesAloneARollbackThatIsWhole` in `internal/lab/sim/second_loss_test.go`, both cases of which failed without the fix.

**Cost** None.

**Attack** None yet. Try a rollback that changes something on a shard which its list lacks.
