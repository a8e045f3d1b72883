# After its live directory was moved away and back, a task could not pin again

**State** Partly fixed.

**Known issue** Hang or false error: A user's nested task is killed if its live directory is moved away and back, and another program misses it meanwhile.

**Found by** An independent tester of the connectors (a model).

**Seen** A nested `realmfs pin` said "no such file or directory", and `getcwd` could fail. It was in no release.

**Cause** The task's bind [is of the real directory](fixed/bug-task-directory-lock-excludes-nobody.md). An outsider's failed lookup made the kernel drop its name, and the next lookup gave a new node.

**Fix** A directory that comes back to a name gets the node that it had there, if the kernel still has it. That also restores its locks, and others' working directories.
The task's paths end at the bind, so its next use sends a guide to look the name up.

**Cost** A nested task that is already running is still killed by that outsider's lookup, since the kernel takes its binds away at once. It fails, and can be run again.
Root's nested task on the same directory survived, since it takes the outer bind away first. A user's cannot, and so has the real directory as its mount point. A `remount` forgets the former nodes.

**Test** `TestADirectoryThatComesBackHasItsLocksAndItsPath`. The reproducer of this name has the nested task, and is marked.
