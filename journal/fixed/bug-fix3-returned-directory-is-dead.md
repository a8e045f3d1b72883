# A directory that came back was listed as empty

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** Another mount swapped a directory for an empty one during a local `rmdir`, and then moved it back. On the first mount it listed nothing, and a new file gave ENOENT.

**Cause** The kernel had marked the old node as dead. The rules that give [a returning](../bug-connector-task-loses-its-path-after-an-undone-move.md) or a renamed directory its old node handed that out.

**Fix** After this mount has removed or replaced a name, no directory that had been displaced from it gets its old node again.

**Test** The tester's script, which needs a race, is in `internal/lab/e2e/reproducers/testdata/fixed`. It showed the bug in 3 of 3 runs before.

**Cost** None.
