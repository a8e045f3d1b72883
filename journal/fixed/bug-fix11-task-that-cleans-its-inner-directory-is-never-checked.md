# A task that has remade its inner live directory is no longer checked there

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** Under `pin --live show --live show/shot/render`, the task ran `rm -r render; mkdir render` and wrote its frame. Another mount then replaced `shot`. The task exited with 0.

**Cause** A task's own rename or `rmdir` [ends the check](bug-lib5-frame-in-a-replaced-inner-directory-exits-0.md) of that path. The new directory is an ordinary one below `show`.

**Considered, and not built** Keeping the steps above the removed name. That fails a task which has moved its results elsewhere, and misses a replacement of the new directory. A fix must follow the task's own `mkdir` and `rename` at each step of the path.

**Fix** The check now belongs to the path, and not to the directory that had it at the start (`internal/mount/inner_dirs.go`). The mount notes each directory that the task has at a named path, or on the way to one:
at the start, at its own `mkdir` and `rename`, and at its first change below one that somebody else has made. At the end, each one with changes must still be in its place. The task's own rename or `rmdir` forgets that one directory,
and no longer the path. The sources that nobody binds, `keepWay` and `forgetWaysThrough` are gone.

**Also rejected, by reasoning** Checking every directory in which the task has made changes. It would fail tasks that share a scratch directory which the last one removes, and tasks whose finished
directory is taken away by the next stage of a pipeline. It also has no bound, and the mount's table cannot stand in for a record, since it follows others' renames and forgets what the kernel does. A directory whose path matters can be named.

**Cost** One lookup at the end for each such directory with changes, and one for each inner path inside a directory that the task renames into place.
While a task has inner paths, `realmfs remount` cannot go back to the release of level 3.

**Test** The scenario `remade` of `TestATaskFailsWhoseFrameIsInAReplacedDirectoryInsideALiveOne`, and a task in `TestRemount`.
