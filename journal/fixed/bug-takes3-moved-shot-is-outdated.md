# A finished shot is outdated once it is moved to another sequence

**State** Fixed.

**Seen** It had read `../sh010/sim`, which from its new place led to nothing.

**Found by** An independent tester of the new verdict (a model).

**Cause** Reads are kept by their path from the shot.

**Fix** A read outside the shot also has the name of the directory that its path turns down from. Under another name it counts only if a take declares that path. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** A few bytes for each such read.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
