# After a renumbering was rolled back, the shot was refused as "written again"

**State** Fixed.

**Found by** An independent tester of the core (a model).

**Seen** Frame numbers were shifted by one, and the shot was rolled back to a complete snapshot. Every later snapshot was refused. The other way round, a frame lost the record of its reused scratch name.

**Cause** A rename changes an inode's history. A rollback gave a file that had only been renamed its old name, and left it the new history. So it did with a directory.

**Fix** From level 5 on, a file that is kept gets its old history, [as it gets its mark](bug-core2-rollback-leaves-a-whole-frame-unfinished.md). A directory gets its history back with its attributes,
unless it is the rollback's target, which keeps its present name. The exact diff counts a history too, so a send keeps the snapshot that has one which it has replaced.

**Cost** One more edit for such a file. One that also has a name outside the tree keeps the later of the two histories.

**Test** `TestARollbackBringsBackTheHistoriesOfRenamedFilesAndDirectories`.
