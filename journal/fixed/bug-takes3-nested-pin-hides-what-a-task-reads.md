# What a task reads under a nested pin is not recorded

**State** Fixed.

**Seen** A wrapper pinned a subdirectory of the input, and the comp stayed safe after its source was replaced.

**Found by** An independent tester of the new verdict (a model).

**Cause** From the inner bind no way led up to the outer task's directories, and the file was dropped.

**Fix** The mount notes where each inner task's directories lie. A take's file without a way drops the whole list. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
