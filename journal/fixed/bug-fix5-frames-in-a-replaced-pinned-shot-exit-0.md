# A task wrote frames in a replaced pinned shot, and exited with 0

**State** Fixed.

**Found by** An independent tester of the fixes to tasks (a model). It also shows on ced2b657.

**Cause** Changes by a descriptor or a working directory are checked at the task's end. Below a pinned directory, that check only barred further changes.

**Fix** It fails the task. **Test** `TestATaskFailsThatWritesByItsWorkingDirectoryInAReplacedPinnedShot`.

**Cost** A task that had written before the move fails too. Its frames are not at their paths either.

The same tester found that a task succeeds if its live directory is a container's volume, and that is replaced. Its own path still leads to its frames, as with a bind on ext4, so docs/pin.md now says that.
