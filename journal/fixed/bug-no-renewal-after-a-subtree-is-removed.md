# A credential could not be renewed once one of its subtrees was removed

**State** Fixed.

**Found by** Reading (a model).

**Cause** A running mount takes up only a credential with the same subtrees, and `credential issue` refused a path that no longer exists.

**Fix** Such a path now stands for the directory that an earlier credential had by it, if there is only one and it has been removed. One that was moved is still refused, since it may have been taken from that vendor on purpose.
Letting a renewal have fewer subtrees was not built: its session, pins and permits date from the wider one.

**Test** `TestARenewalMayNameASubtreeThatHasBeenRemoved` in `internal/lab/e2e`.

**Cost** None. A new directory at that path is another subtree, as before.
