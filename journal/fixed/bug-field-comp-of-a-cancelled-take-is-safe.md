# A comp of a cancelled take stays safe after the next take

**State** Fixed.

**Seen** A comp was made from a cancelled take's frames, another take replaced them, and the shot was safe.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** An input noted only the newest takes that were not cancelled.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
