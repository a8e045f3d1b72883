# Two layers beside their scene outdate each other, so the shot is never safe again

**State** Fixed.

**Seen** Each new take of one layer outdated the other, and neither could begin while the other rendered.

**Found by** An independent tester who played a studio (a model).

**Cause** Each take that wrote below an input counted as read.

**Fix** Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md). `begin` does not refuse an input that has the take's own outputs in it.

**Cost** That of the records.

**Test** `TestCases/reads`, in `internal/lab/e2e/takes`.
