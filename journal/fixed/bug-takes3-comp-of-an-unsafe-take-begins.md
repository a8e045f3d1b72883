# A comp of a take that is not safe begins, and is called safe

**State** Fixed.

**Seen** The render had a frame of another size, or was outdated itself.

**Found by** An independent tester of the new verdict (a model).

**Cause** The first version of the new `begin` asked only whether each frame was accepted, and a verdict followed no read to the task behind it.

**Fix** `begin` asks for the source's whole status. Frames are outdated with the frames that they are made from. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** A comp's status also reads the records of its sources' tasks.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
