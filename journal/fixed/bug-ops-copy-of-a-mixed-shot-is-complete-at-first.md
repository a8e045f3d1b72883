# While sync ran, its copy of a mixed shot was approved as complete

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** `--when-complete` approved half of each of two takes while the movie beside them was being copied.

**Cause** Files appeared first, and got their histories when their directory was done. Half a tree could also lack the pass that has a gap, or the declaration of a take.

**Fix** A directory has a marker until all in and below it has been copied with its records, and no verdict passes that. `.takes` is copied before its neighbours. See [the decision](../copies-that-cannot-mislead.md).

**Cost** Three more commits for each directory that changes, and a name against the quota meanwhile.

**Test** `TestACopyGetsItsOriginalsVerdict`, "at each step" and "if a name has failed", and `TestTheFirstDirectoryIsFinishedBeforeItsNeighboursAreBegun`.
