# A comp that finds its layers by listing the directory is safe without an undelivered one

**State** Fixed.

**Seen** It read `render/*.N.txt` from one layer's snapshot, before the other had delivered.

**Found by** An independent tester of the new verdict (a model).

**Cause** Only opens and failed lookups were noted.

**Fix** To open a directory that lacks frames of another take counts as missing them. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** A comp of one layer fails if its program lists a directory in which another is unfinished.

**Test** `TestCases/reads`, in `internal/lab/e2e/takes`.
