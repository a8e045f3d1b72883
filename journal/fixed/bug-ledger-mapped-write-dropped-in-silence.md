# A refused mapped write was dropped in silence, and `done` was saved after it

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model).

**Seen** A program wrote to a page that another mount changed too, unmapped it and exited. Its script saved `done`, and a snapshot had that without the write.

**Cause** Only the loss of a write-back to a fence held the mount up. Any other EIO was merely kept for the file's descriptors.

**Fix** Every write-back that gets EIO holds the mount up until its programs have heard, or fails only the pinned task. `realmfs clients` lists and resets a stuck mount that has kept its session.

**Test** `TestNoChangeFollowsARefusedWriteBackThatNobodyHasHeardOf` in `internal/lab/sim`, which failed without the fix.

**Cost** Such a conflict now fails the other changes of its mount until it is reported, as a fence does.
