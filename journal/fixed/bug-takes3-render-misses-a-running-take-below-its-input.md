# A render that misses frames of a running take below its input is safe

**State** Fixed.

**Seen** The input was a library, with a shot in it that had delivered one frame of three.

**Found by** An independent tester of the new verdict (a model).

**Cause** `begin` looks only at and above an input, and misses outside the shot were dropped. Besides, the task looked for other shots from the thread that had entered its namespace, and so saw none.

**Fix** A missed numbered name is recorded, and fails the task if a take declares it. That search runs on another thread. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** A few lookups for each directory in which such a name is missed.

**Test** `TestCases/neighbours`, in `internal/lab/e2e/takes`.
