# restic-snapshot kept a replaced directory's bytes if it was given the snapshots of an ancestor

**State** Fixed.

**Found by** An independent tester of operators' tools (a model). Line numbers are those of ced2b657.


**Kind** wrong answer: the backup exits with 0, and restores other bytes.

**Promise** docs/mirror.md, "A backup on S3", and the script's own guard against a file that "has other bytes than it had" with its size and time.

**Needs** A directory is backed up from inherited snapshots (`_monday_INODE`, as its `.snap` lists them). Between two backups it is replaced by `mv render old; mv next render`, and the frames have equal sizes and mtimes, as in the project's own test.

**Seen** 2 of 2 runs. The control uses the directory's own snapshots (1 of 1).

**Cause** deploy/restic/restic-snapshot:36 recognises the earlier snapshot by its time alone. An inherited name means "the present directory wherever it was then", so the diff and `$earlier` are of `next`, while restic's parent is of the old `render`.

**Fix** The tag by which the script knows the earlier backup has the directory's inode too. It checks that again after the diff.

**Test** `TestBackingUpWithResticByTheRunbook`.

**Cost** The first backup with the new script reads every file, which also mends what an earlier one got wrong.
