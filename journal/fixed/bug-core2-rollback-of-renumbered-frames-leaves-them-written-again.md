# After a renumbering was rolled back, the shot was refused as "written again"

**State** Fixed.

**Found by** An independent tester of the core (a model).

**Seen** Frame numbers were shifted by one, and the shot was rolled back to a complete snapshot. Every later snapshot was refused. The other way round, a frame lost the record of its reused scratch name.

**Cause** A rename changes an inode's history. A rollback gave a file that had only been renamed its old name, and left it the new history. So it did with a directory.

**Fix** From level 5 on, a file with another history is replaced by a copy from the snapshot, [as one with another mark is](bug-core2-rollback-leaves-a-whole-frame-unfinished.md). A directory gets its history back with its attributes,
unless it is the rollback's target, which keeps its present name. The exact diff counts a history too, so a send keeps the snapshot that has one which it has replaced.

**Cost** Such a file gets a new inode, and so parts from its hard links outside the tree.

**Test** `TestARollbackBringsBackTheHistoriesOfRenamedFilesAndDirectories`.
