# A render that misses `smoke0003` of a running take below its input is safe

**State** Fixed.

**Seen** The frame was rendered without its cache, and accepted.

**Found by** An independent tester of the mended verdict (a model).

**Cause** A missed name counted as a frame only with a separator before its number.

**Fix** Each numbered name counts, but those of libraries. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/neighbours`, in `internal/lab/e2e/takes`.
