# A safe snapshot is refused once its directory has taken the name of a removed one

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** After `rm -r current; mv next current`, a snapshot that `next` had before was refused for a pass that only `current` had had. The last release calls it safe.

**Cause** The check took a directory's [forerunners](bug-fix-emptied-pass-is-forgotten.md) from the live tree, and not from the checked snapshot.

**Fix** Each forerunner has the position at which it was succeeded, and each directory that of its last move. A check heeds only those that bore on the directory when the checked snapshot was taken.

**Test** frame-successors.sh in internal/lab/e2e/mounts.

**Cost** A number in a renamed directory's inode.
