# A comp of a take that was rolled back or cancelled is safe beside another render

**State** Fixed.

**Seen** The render was of one take and the comp of another, in a safe shot.

**Found by** An independent tester who played a studio (a model).

**Cause** A source whose declaration had gone or was cancelled was passed over.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
