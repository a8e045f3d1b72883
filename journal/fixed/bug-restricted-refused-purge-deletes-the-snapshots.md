# A purge that was refused had already deleted the snapshots

**State** Fixed.

**Found by** An independent tester of the clients with restricted credentials (a model).

**Seen** A user who could write in a directory but not in its parent, or a credential at the top of its subtree, got "permission denied" after the files and snapshots had gone. ced2b657 kept the snapshots.

**Cause** Since [the purge goes by descriptors](bug-access-purge-follows-a-users-link.md), its first `rmdir` of a directory came after that directory's snapshots.

**Fix** It tries `rmdir` on the top before anything goes, and on every directory before the first snapshot goes.

**Test** `purge-refused.sh` in `internal/lab/e2e/mounts`.

**Cost** One refused `rmdir` for each directory with snapshots in or below it.

**Its tester** made 14 purges of sticky, held, bare and partly forbidden trees, on old and new mounts, and found nothing.
