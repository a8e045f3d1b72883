# Two mixed takes are safe if the pass was renamed in between

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** After a safe snapshot the frames were renamed, and four were removed and rendered again.

**Cause** Earlier takes were found by path alone.

**Fix** `findSources` follows inodes from pass to pass, through any number of snapshots, directories and renumberings. The snapshots of subdirectories count too.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** The listings of earlier snapshots stay in memory until the survey ends. Each directory costs one more call, for its own snapshots.
