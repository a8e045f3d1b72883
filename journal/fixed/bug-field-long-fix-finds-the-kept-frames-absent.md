# A fix of over 500 files finds the frames that it keeps absent, and is safe

**State** Fixed.

**Seen** A simulation that was resumed by a fix got ENOENT for the frame before, and started from rest.

**Found by** An independent tester of render pipelines (a model).

**Cause** The task's own files were sent as digests of their names, in one message. Beyond 500, all old frames were withheld.

**Fix** The mount gets the ranges and the patterns of the take and of those that it fixes, and works out which take must deliver each path. See [What a task may read of its outputs](../planning-a-tasks-reads.md).

**Cost** See there.

**Test** `TestCases/kept-frames`, in `internal/lab/e2e/takes`.
