# A comp of half a take is safe if it reads a snapshot of `render` itself

**State** Fixed.

**Seen** The comp had two frames of each of two takes, and the shot was safe.

**Found by** An independent tester who played a studio (a model).

**Cause** That snapshot has no declarations, so nothing was judged or noted.

**Fix** Such a snapshot is judged by the live declarations that are older than it, so `begin` refuses it. Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestDependencies` and `TestCases/dailies`, in `internal/lab/e2e/takes`.
