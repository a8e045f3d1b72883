# After the rollback of any file, a pass that is then removed is not missed

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** `notes.txt` was rolled back, and then beauty was removed by `rm`.

**Cause** Any snapshot called `before-rollback-` excused a pass that some older snapshot lacked.

**Fix** From format level 3 that snapshot records which inode was rolled back, and to when. A pass is excused if it lay there and the target lacks it, or if its directory is again just as it once was. Then the pass is judged as of the target. Without that, a rollback to a snapshot in which it had been emptied made the shot safe.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts. The original reproducer passes.

**Cost** Two fields in a snapshot's record. A pass that a rollback removed is called emptied if nothing proves that: the directory has changed since, and the rollback came before level 3, or its snapshot or its target has been deleted.
