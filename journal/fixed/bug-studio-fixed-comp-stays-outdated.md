# A comp that is fixed after a fix of its render stays outdated

**State** Fixed.

**Seen** No fix of the comp, even of all its frames, made the shot safe again.

**Found by** An independent tester who played a studio (a model).

**Cause** Each take of a fix's history was held to the names that it had noted, whether or not it still had frames.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
