# A comp of two layers stays safe after one is rendered again

**State** Fixed.

**Seen** The comp read both layers from `render@fg1`. The background was rendered again, and the shot was safe.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** An input that named a take's snapshot depended on that take alone.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
