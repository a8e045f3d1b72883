# A task that has remade its inner live directory is no longer checked there

**State** Open.

**Found by** An independent tester of a fix (a model).

**Seen** Under `pin --live show --live show/shot/render`, the task ran `rm -r render; mkdir render` and wrote its frame. Another mount then replaced `shot`. The task exited with 0.

**Cause** A task's own rename or `rmdir` [ends the check](bug-lib5-frame-in-a-replaced-inner-directory-exits-0.md) of that path. The new directory is an ordinary one below `show`.

**Considered, and not built** Keeping the steps above the removed name. That fails a task which has moved its results elsewhere, and misses a replacement of the new directory. A fix must follow the task's own `mkdir` and `rename` at each step of the path.

**Test** The reproducer of this name is marked.
