# A fix is told that the frames which it keeps do not exist, and is safe without them

**State** Fixed.

**Seen** With a directory for each frame, a kept frame gave ENOENT.

**Found by** An independent tester of a studio's work (a model).

**Cause** The mount knew the task's own files by their last names, which are the same in all such directories.

**Fix** The mount gets the ranges and the patterns of the take and of those that it fixes, and works out which take must deliver each path. See [What a task may read of its outputs](../planning-a-tasks-reads.md). A kept frame that is not the fixed take's now fails the task, and is never absent in silence.

**Cost** See there.

**Test** `TestCases/kept-frames`, in `internal/lab/e2e/takes`.
