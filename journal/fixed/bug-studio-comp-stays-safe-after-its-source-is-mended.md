# A comp stays safe after a frame that it has read is replaced within its take

**State** Fixed.

**Seen** A frame of the render was requeued or copied in, and the comp of the old one stayed safe.

**Found by** An independent tester who played a studio (a model).

**Cause** An input noted only the names of takes.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
