# A good layer is given up as outdated if its task has no record

**State** Fixed.

**Seen** Its worker still ran, its mount had been remounted, or its user could not write in `.takes`.

**Found by** An independent tester of the new verdict (a model).

**Cause** Such a task was blamed for each change in its inputs, and `take wait` took that for final.

**Fix** A remount carries the list. A user who may not write in `.takes` puts her record beside the frames. First takes of layers that were rendered side by side, each from an input around both, do not count as each other's sources. `wait` goes on unless a record shows the fault. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** Beside a retake of another layer in its input, a running worker's take is safe only once that worker has ended.

**Test** `TestCases/workers` and `TestCases/neighbours`, in `internal/lab/e2e/takes`.
