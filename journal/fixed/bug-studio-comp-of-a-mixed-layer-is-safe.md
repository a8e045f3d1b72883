# A comp that has read a half-rendered layer from another take's snapshot is safe

**State** Fixed.

**Seen** `render@beauty2` had half of each of two takes of the fog, and so had the safe comp.

**Found by** An independent tester who played a studio (a model).

**Cause** No other take was judged in an input that named a take's snapshot.

**Fix** `begin` notes the frames that other takes have yet to deliver there, and a task fails if it opens or misses one. Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads` and `TestDependencies`, in `internal/lab/e2e/takes`.
