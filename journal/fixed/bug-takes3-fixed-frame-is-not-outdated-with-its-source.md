# A frame that a fix has built on a kept frame is not outdated with it

**State** Fixed.

**Seen** Frame 3 of a simulation kept the old animation in a safe shot.

**Found by** An independent tester of the new verdict (a model).

**Cause** Reads of kept frames were dropped, so that two fixes would not outdate each other.

**Fix** They now lead to the kept frame's task, as a later step's do. That passes on what is outdated, and makes no circle. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
