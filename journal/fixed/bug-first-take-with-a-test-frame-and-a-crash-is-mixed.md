# A first take is mixed if a test frame's task crashes

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Frame 1 was rendered as a test. In the first take its task was killed, and retried last. The shot was called mixed, even if a snapshot had frame 1 unfinished beside the others. So was a second take if the same frame crashed once in each. The last release calls both safe.

**Cause** The [size of a frame's earlier contents](bug-crashed-tasks-hide-half-a-take.md) has no date. Whole contents that went before the others were written look like those of a whole take.

**At level 3** A snapshot outranks that guess (`neverWholeBeside`), if it has the damaged frame from before the others were completed, or the whole take before this one.

**What that left** With no such snapshot, the shot needs `--mixed`, and so does its copy. Its inodes are like those of a whole take after which frame 1 crashed and was saved again. To tell them apart, an inode would have to note when its whole contents went, which we have not tried.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). An inode now dates what it has displaced. The test frame is reported as written again, and `--since` with the job's start passes the shot.

**Test** crashed-takes.sh in internal/lab/e2e/mounts, and `TestTheVerdictOnRandomHistoriesIsTrue`.
