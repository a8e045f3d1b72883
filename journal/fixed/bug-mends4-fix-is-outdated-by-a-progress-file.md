# A fix stays outdated if its tasks update a progress file that the outdated take has written

**State** Fixed.

**Seen** No fix of the comp became safe.

**Found by** An independent tester of the mended verdict (a model).

**Cause** A task built on whoever of its take's history had written any file that it read.

**Fix** Across takes, only declared files tie tasks together. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/probes`, in `internal/lab/e2e/takes`.
