# A failed task's moved directory gives everybody EIO, and no reset helps

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

Another mount moves a pinned task's working directory out of its `--live` directory. Later a fence fails the task. After the task has ended, every program on that machine gets EIO for creating or removing anything in the moved directory. `clients reset` says that the mount is not stuck, and changes nothing.

**Kind** Other broken promise: lasting false errors.

**Promise** N6 ("The mount carries on for everybody else") and Y3, docs/promises.md.

**Needs** One rename, and a fence at any later time in that task.

**Seen** 2 of 2, 15 s after the fence. The control (the move follows the task's end) is right.

**Cause** If the new parent is in none of the task's views, `wayTo` (internal/mount/moved.go:185) leads the guide into the ordinary tree. `EndMove` (inodes/names.go:339) makes the task's node the one that everybody's lookups get there. It keeps `node.task`, so `findOrigin` (origins.go:173) adds the failed task to each outsider's origin for as long as the kernel keeps the node. By the code, the same holds for directories below it.

The task itself gets ENOENT for `..` after the move, since its dentry has left the bind.

**Fix** A guide moves a node under its true name only into a directory of the same task, or from none to none. Anywhere else it goes under its alias, which no lookup gives, and others get a node of their own.

**Test** `TestHowAPinnedTaskEnds/moved`.

**Cost** None. The task still cannot climb out of a directory that has left its live ones.
