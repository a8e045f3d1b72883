# On a container's mount, a task that only read fails for another's write

**State** Open.

**Found by** An independent tester of a fix (a model).

**Seen** The task had read a file that another program then wrote, and its live directory was moved. ced2b657 let it pass.

**Cause** Every task that has looked a file up counts as the author of a hidden write. Blaming only those that may have the descriptor has not been tried.

**Test** The marked reproducer of this name.
