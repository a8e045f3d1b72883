# A task exited with 0 though its frame was in a replaced directory inside a live one

**State** Fixed.

**Found by** An independent tester of the clients (a model). It also shows on ced2b657.

**Seen** `shot` was replaced under `pin --live show show/shot/assets`, or under `pin --live show --live show/shot`. The task had written there before, or did so by a descriptor.

**Cause** A task's end checked only the paths of the live directories that are bound. `shot` is none.

**Fix** Each gets a source that nobody binds, which the same check covers. A directory on the way to a mount point gets it at the task's first change below, and a named one at the start.
The request for that has no new field, so an older mount takes it.

A tester of this fix (a model) found two more changes that were not noted, and now are: a rename into such a directory, and the write of a task that runs inside the one that has named it.
[A third case](bug-fix11-task-that-cleans-its-inner-directory-is-never-checked.md) is open.

**What was rejected** Binding the inner directory: renames into it would give EXDEV. Failing a task that replaces it itself, as by `rm -r render; mkdir render`: that has always worked, so the task's own rename or `rmdir` ends the check.

**Cost** As with any live directory, a task fails if somebody else moves it between the task's last write there and its end. Each inner `--live` directory takes one more request at the start, and one of the task's 4,096 entries.

**Test** `TestATaskFailsWhoseFrameIsInAReplacedDirectoryInsideALiveOne`.
