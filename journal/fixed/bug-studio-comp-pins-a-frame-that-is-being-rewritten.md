# A comp pins an empty frame if a duplicate task starts it while the comp begins

**State** Fixed.

**Seen** 14 of 39 comps that began beside a duplicate task had read an empty frame, and were safe.

**Found by** An independent tester who played a studio (a model).

**Cause** The live input was judged, and pinned afterwards.

**Fix** It is pinned first. What matters more, the task is judged by the files that it opens in the pin, and fails on a declared one that is not accepted. Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestCases/reads`, in `internal/lab/e2e/takes`.
