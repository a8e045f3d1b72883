# A later step that patches a frame makes it forget what it was made from

**State** Fixed.

**Seen** The last step filled in a header through a write-only descriptor, and the comp stayed safe.

**Found by** An independent tester of the new verdict (a model).

**Cause** The stamp names only the last task, and write-only opens were not noted.

**Fix** To open a frame of one's own take without truncating it counts as building on its task. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/neighbours`, in `internal/lab/e2e/takes`.
