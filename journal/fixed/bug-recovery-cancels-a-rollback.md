# A forced recovery cancelled a rollback that it could have finished

**State** Fixed wherever the rollback's data survive. The rest is a limit.

**Kind** Others.

**Breaks** S36.

**Seen** With seed 940032 of `realmfs torture`, a rollback ended in ECANCELED during a forced recovery. The judge was then [made to excuse that](../test-changes.md).

**Cause** A recovery resumed rollbacks before it mended the tree, and so cancelled one that had no undo snapshot yet.
It also gave up one that was still building if a shard had lost its undo snapshot, or if any shard could not follow the timeline. That caller got EIO.

**Fix** Neither has changed anything. The recovery drops it with its copies, and begins it again in the command that ends the recovery (`timeline/restore_postponed.go`). Clones are treated alike.
Taking the undo snapshot before the mend would have kept dangling names in it for good. Keeping the target frozen throughout would have stood in the way of repeating an earlier, torn rollback of the same tree.

**What is left** A rollback cannot finish if the loss takes its snapshot or its target, and its caller then gets ENOENT or ESTALE. Nor can it if the timeline loses the request before any shard has seen it switch names.
In both cases it has changed nothing. One that has switched names is repeated or set aside, as before.

**Test** `internal/lab/sim/postponed_rollback_test.go`. Without the fix, three of its cases got ECANCELED and two got EIO. The judge no longer excuses ECANCELED.

**Cost** The copies are made twice.
