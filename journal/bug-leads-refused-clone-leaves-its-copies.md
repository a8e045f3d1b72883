# A clone that is refused when it is resumed leaves its hidden copies for good, and the shard's audit fails

**State** Open.

**Kind** Broken promise. The copies name data, so by the code that is never freed.

**Promise** A clone "appears whole or not at all, is finished by the cluster once begun" (docs/semantics.md).

**Needs** The timeline's leader changes during a clone, while 33,000 snapshots hold its source (see snap-many-snapshots-block-every-rollback). Very unlikely by accident. Removing or moving the source meanwhile does no harm.

**Seen** In the simulation, every time. The clone gave ENOENT. After those snapshots were deleted, the audit that fsck uses still failed: "entry ... is in a directory that the tree lacks".

**Cause** `checkHeld` (internal/restore/restore.go:93) runs again on resumption, and takes a reply that is too large for a refusal. `Run` (:63) then ends the job as over, without discarding what the earlier leader built. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Mend the trigger with snap-resumed-rollback-refused-half-way. For the class, end every refusal through `abortRestore`, which discards the copies. Not tried.
The trap: a job that has begun to switch names must be neither refused nor aborted.

**Test** `TestResumedCloneIsFinishedOrLeavesNothing` in `internal/lab/sim/resumed_clone_test.go`. It is expected to fail.

**Known issue** A clone that meets a change of leader, while tens of thousands of snapshots hold its source, fails and leaves copies that are never freed. Keep fewer snapshots of one directory.
