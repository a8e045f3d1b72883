# After a second loss, a recovery repeated a whole rollback, or renamed a whole directory

**State** Fixed.

**Kind** Wrong answers.

**Seen** In the simulation with three crews. Two that had no part in a rollback went back to before it, one after the other. The second recovery rolled the show back again, so later work left the live tree for a `before-recovery-` snapshot.
A shot that had been moved out of the show was renamed as half done.

**Cause** The first crew never gets the rollback's trace again. Once a new subdirectory gave it a part of the target, that looked like a lost part of the rollback.

**Fix** A rollback that has ended is judged by the shards that it recorded, not by those of the present tree. A directory that was moved out is whole if all its shards have the trace of that move, and none has gone back to before the restore's end.

**Test** `TestASecondLossLeavesAloneARollbackThatIsWhole` in `internal/lab/sim/second_loss_test.go`, both cases of which failed without the fix.

**Cost** None.

**Attack** A second reader saw both cases fail with the fix taken out, and looked for a rollback that changes something on a shard which its list lacks.
The show had a file that was moved in, linked in or moved out, or a directory that was moved in before the snapshot, moved in after it, or moved out.
Each was rolled back in place and by name, and each of three crews then went back once. The show was whole in all 36 runs. By reading, the list takes in the target's shards both before and after the names switch.
