# A clone that was refused when it was resumed left its hidden copies for good, and the shard's audit failed

**State** Fixed.

**Seen** In the simulation, with 33,000 snapshots of the source and a change of the timeline's leader. The clone gave ENOENT, and the audit found entries in directories that the tree lacks.

**Cause** That of [the rollback that was refused half way](bug-snap-resumed-rollback-refused-half-way.md). A refusal ended the job without discarding what the earlier leader had built.

**Fix** The same: the check no longer depends on the number of snapshots, and every refusal is an abort.

**Test** `TestACloneThatIsRefusedHalfBuiltLeavesNoCopies` in `internal/lab/sim/resumed_refusal_test.go`, which failed without the fix. `TestResumedCloneIsFinishedOrLeavesNothing` in
`internal/lab/sim/resumed_clone_test.go` is the original reproducer, and now passes.

**Cost** See the other bug.

**Attack** A second reader followed a refusal through the abort and the discard, and found no fault: the target is freed, and the client answered, before any shard is asked.
The short test passed 40 times and under the race detector, and the original reproducer once.
