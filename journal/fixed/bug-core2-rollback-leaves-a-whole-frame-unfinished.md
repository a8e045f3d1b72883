# A rollback did not bring back whether a frame is unfinished

**State** Fixed.

**Found by** An independent tester of the core (a model).

**Seen** A node died as it began to overwrite a frame, with nothing committed. After a rollback to the complete snapshot the frame stayed unfinished. The other way round, a rollback to a refused snapshot gave a complete shot.

**Cause** A rollback kept any file with the same contents and attributes, and the mark is neither.

**Fix** A file that is kept gets its old mark, by one more edit. Our first fix replaced such a file with a copy. `TestRestores` showed that this parts it from its hard links outside the tree. The order of a rollback's edits is a format, so each job records whether it does that: all that begin at level 5 do.

**Cost** A file that was open in the snapshot, and was only closed afterwards, comes back as unfinished, as the snapshot has it. The preview does not list these files.

**Test** `TestARollbackBringsBackWhetherAFileIsUnfinished`.
