# A comp without a record stays safe if it writes below its source's input

**State** Fixed.

**Seen** The shot had a new render and the comp of the old one.

**Found by** An independent tester of the mended verdict (a model).

**Cause** The render counted as made from the comp, and so as none of its sources.

**Fix** That holds only if the comp does not count as made from the render too. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/workers`, in `internal/lab/e2e/takes`.
