# Random histories of takes are judged wrongly, both ways

**State** Fixed.

**Seen** 68 of 456 bad states were safe, and none of 40 shots became safe after a fix of one frame and its comp.

**Found by** An independent tester, with a judge that goes by the frames' bytes alone (a model).

**Cause** The verdict went by the names of takes, the text of patterns and the places of inputs.

**Fix** Each file belongs to the newest take that declares its path. See [judging by files](../judging-by-files.md). Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** That of the records.

**Test** `TestDependencies`, in `internal/lab/e2e/takes`.
