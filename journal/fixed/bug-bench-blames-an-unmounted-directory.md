# The benchmark counted an unmounted directory's answers as wrong

**State** Fixed.

**Kind** Others. The fault was the benchmark's.

**Seen** A launch of 3,000 sessions [had stalled](../bug-probes-drown-busy-metas.md), and its cluster was taken down under it. The benchmark counted 147 failures and 2 wrong answers, and kept the text of neither wrong answer.

**Cause** `realmfs down` detaches the mounts, and leaves their empty directories. An open there gives ENOENT, which the benchmark judged as "the file is missing".
It also kept only the first ten problems of any kind, and failures had filled those.

**Evidence** The two texts are gone, so this is an inference.

- The ten problems that were kept are all failures of the teardown: EIO, ENOTCONN and ENOENT. So both wrong answers were recorded after it had begun. None was recorded in the two minutes before.
- Two of the ten already show ENOENT for directories that existed, on both mounts. A read of a file at that point counts as wrong.
- Stopping a mount under the old benchmark gives such wrong answers at will.
- Two such launches that were left to end, with fewer probes, had no wrong answer and no failure.

**Fix** A missing file counts as a failure, "the mount has gone", only if the mount's directory is now on another device than at the start. A failure still fails the run.
The first ten wrong answers are kept apart from the failures, and are printed first.

**Test** `TestBenchTellsAMissingFileFromAMissingMount` also demands that a file which is missing from a live mount is still wrong. `TestFailuresDoNotHideTheTextOfAWrongAnswer`.
