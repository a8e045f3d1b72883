# The remains of a snapshot gave another file's bytes under a path

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A file was published by a rename into a directory of the other crew, and replaced in the lost time. The remains gave the first file. It came with [the keeping of remains](bug-recovery-deletes-what-is-left-of-snapshots.md).

**Cause** A lost directory refused only the names that it lacked, and the file's own shard had lost nothing.

**Fix** A lost directory refuses all but its subdirectories, and lists nothing else.

**Test** `TestRemainsGiveNoFileUnderANameThatIsLost` in `internal/lab/sim`, which failed without the fix.

**Cost** A kept file whose only names are in lost directories cannot be reached through the remains.
