# A directory's lock is lost when another mount renames the directory

**State** Partly fixed.

**Found by** An independent tester of the fixes for pinned tasks (a model). ced2b657 has it too.

**Seen** A program held a `flock` on a directory. Another mount renamed that, and a second program beside the first got the lock by the new name.

**Cause** The kernel keeps a directory's locks on its inode and tells the mount nothing. Each name of a directory gets a new node.

**Fix** After a rename within one parent, a traced open or `stat` of the new name gets the open node. The kernel needs no further lock for that.

**What is left to try** The rest: a move to another parent, a renamed ancestor, and other first calls. That takes giving an open directory's node, and its ancestors', under the new name. Two ways were weighed, and neither was built.
At a lookup, the kernel fails the call if it cannot get its locks for the move, and a racing `rename` could find one node twice and [win falsely](bug-limit-two-nodes-win-one-rename.md).
At an open, the new node may be a working directory already, which would lose its path.

An error was weighed too, here and [for tasks](bug-task-directory-lock-excludes-nobody.md). The mount hears of no `flock`, so it could only refuse the open of a second node, and with it every `ls` there.
Holding a like lock on the second node would wake a waiter on each node at once. A directory that comes back to its name [does get its locks back](bug-connector-task-loses-its-path-after-an-undone-move.md).

**Test** `TestADirectorysLockOutlastsANewNameFromAnotherMount`. `TestReproducers/fix-remote-rename-drops-directory-lock` now moves it to another parent, and is expected to fail.
