# A purge emptied a directory that had been moved out of its tree

**State** Fixed.

**Found by** An independent tester of the core (a model).

**Seen** `shot/render` was moved to `keep/render` just after the purge had begun. Its 20,000 frames were removed from there.

**Cause** The purge checked a directory once, as it opened it, and then worked through the descriptor.

**Fix** Each removal of a file or a directory says that it must lie below the purge's top, and that the top must still have its name. The shard checks that in the same step. So does the timeline for each deletion of a snapshot, which had the same gap. `sync --delete` says the same of a directory that it removes.

**Cost** A new field of the request to delete a snapshot, at level 5.

**Test** `TestNothingGoesThatChangesAfterItWasExamined`, the moves, and `TestADirectoryThatHasLeftAPurgedTreeKeepsItsSnapshotsAndSubdirectories`.
