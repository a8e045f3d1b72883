# Good shots of the last release turn unsafe in the upgrade

**State** Fixed.

**Seen** A comp of the snapshot of the last of several retakes, one whose layers had been touched, and a shortened shot were refused.

**Found by** An independent tester of the new verdict (a model).

**Cause** The rule for tasks without a record distrusted each unlisted take and each later mtime, and frames outside the range counted as mixed.

**Fix** Frames that are older than the take whose snapshot was read were in it. The time before a touch counts. What an older take has only outside the range is left out. A fourth case stays refused on purpose: a comp without a record, beside the frames of a cancelled layer, may have that layer in it. The message says to requeue it. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/reads` and `TestCases/neighbours`, in `internal/lab/e2e/takes`.
