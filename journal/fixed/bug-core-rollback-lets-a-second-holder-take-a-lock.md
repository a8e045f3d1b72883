# After a rollback, two machines hold one exclusive lock

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model). Line numbers are those of ced2b657.

A job takes `shot/.lock` in flock(1)'s usual way, `exec 9>shot/.lock; flock 9`. The shot is snapshotted, and later rolled back. The lock file is the same on both sides, and the diff (so also the preview) does not list it.
Afterwards another machine's `flock -n shot/.lock` succeeds. The first job still has its lock, can take it again, and its other saves go on with no error.

**Kind** Wrong answer: a lock excludes nobody, and its holder is not told.

**Promise** S38 ("no lock lost"; docs/semantics.md: a rollback "costs no mount its locks") and S15. The same page says that a file which is "being written" comes back as a new inode, which is how it happens: the two sentences cannot both hold.

**Needs** Plain use. The holder's descriptor has truncated or written the file at some time, even before the snapshot, as `9>` and a pid file do. With `9>>` the lock holds.

**Seen** 2 of 2 runs, and once by hand. The control, without the rollback, is right.

**Cause** internal/snapshot/compare/compare.go:225, with restore/restore.go:181. A file with a mark (`OpenIn`) counts as altered, so the name gets a copy. Locks are kept by inode number (shard/attributes.go, `setLock`), and stay with the old inode, which has no name.

**Fix** From level 3 on, the copy that a rollback puts in a file's place names that file in `locked_as`, and the shard keeps the locks of both in one record. A file that lives on outside the tree shares none with its copy.
Treating the lock as lost would have broken S38. Sparing unchanged files would have left a pid file or a database.

**Test** `TestALockFollowsItsFileThroughRollbacks` in `internal/lab/sim`. The reproducer says "right".

**Cost** Two fields, and each lock reads its inode.
