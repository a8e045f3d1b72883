# After a forced recovery, half of a rollback is served as the live tree

**State** Open.

**Kind** Wrong answer; a broken promise that docs/operations.md admits.

**Promise** docs/semantics.md: a rollback "is atomic", and "is finished by the cluster once it has begun, whatever crashes".

**Needs** Two crews, a shot with parts on both, and a forced recovery that puts one crew back to before a rollback of it. That takes the loss of two disks of one crew.

**Seen** In the simulation, for either crew. One frame has the snapshot's contents and the other the later ones. Mounts are served that at once, and can snapshot it.
The undo snapshot has been deleted. The snapshot that was rolled back to is whole, and only `status` mentions the matter.

**Cause** internal/timeline/recovery.go:338 and :354. Only a restore that the timeline still has under way, with a whole undo snapshot, is resumed. `halfDone` merely lists the rest. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Put the source snapshot into the trace. If that is whole, run the rollback again as the last step of the mend, with a new undo snapshot. It needs nothing of the first
attempt, as the advice to repeat it by hand shows. If the source is not whole, keep the target closed until an operator accepts the recovery.
The trap: repeating it also undoes what was saved there after the rollback on the crew that survived, so the new undo snapshot must be kept and named.

**Test** `TestNoRecoveryLeavesHalfOfARollback` in `internal/lab/sim/half_rollback_test.go`. It is expected to fail.

**Known issue** After a forced recovery, half of a rollback can be served. `status` names it; repeat that rollback.
