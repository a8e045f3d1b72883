# A task of a fix reads an old frame that the same fix is to replace

**State** Fixed.

**Seen** The task for frames 5-6 read the old frame 4, which another task had yet to replace. The fix was safe with a jump in it.

**Found by** An independent tester of a studio's work (a model).

**Cause** Only the task's own frames were withheld. So was no frame that anybody had ever accepted by hand.

**Fix** The mount gets the ranges and the patterns of the take and of those that it fixes, and works out which take must deliver each path. See [What a task may read of its outputs](../planning-a-tasks-reads.md). An acceptance by hand counts only if it is for that take.

**Cost** See there.

**Test** `TestCases/kept-frames`, in `internal/lab/e2e/takes`.
