# `warm` refused a directory that it could not pin

**State** Fixed.

**Kind** Lasting error. [A fix](bug-task-warm-succeeds-and-skips-renamed-files.md) caused it, and no release had it.

**Found by** An independent tester of the copies' fixes (a model).

**Seen** Once. `warm` failed with "cannot pin it" on `DIR/.snap`, and at the top of a mount that is limited to a subtree.

**Cause** It read every directory from a pin. A `.snap` can have none, and a limited credential gets none above its subtrees.

**Fix** There it takes the entries in turn, and pins each directory among them.

**Test** `TestSiteCaches`.

**Cost** Those directories are not read as of one moment. One that has gone since its parent was listed counts as a failure.
By reading, a subtree can be missed if it moves during the run from a directory that is yet to be listed, and that still leads to another subtree.
