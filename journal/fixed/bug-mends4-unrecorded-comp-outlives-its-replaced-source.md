# A comp without a record stays safe when a take that was begun beside it replaces its source

**State** Fixed.

**Seen** The shot had a new render and the comp of the old one.

**Found by** An independent tester of the mended verdict (a model).

**Cause** The exception for layers that are rendered side by side covered retakes.

**Fix** It covers only takes that replace nothing. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/workers`, in `internal/lab/e2e/takes`.
