# A reader's mapping can miss this mount's stores

**State** Fixed.

**Found by** a developer (a model), as what is left of [a wider bug](bug-mount-open-during-a-wait-splits-the-file.md).

**Needs** A file is opened for reading while a write to it under `O_SYNC` has been waiting for another mount, and goes on waiting for 2 s. Or a caller whom the mount cannot trace reopens a path descriptor from during such a wait, or from around another mount's rename. That descriptor is mapped, and so is another, which is stored to.

**Cause** The reader has an inode of its own. The waiting write keeps a page of the usual one locked, and an open of that would have to drop the page. Reads, `fsync` and `close` save the other inode's stores first, but a mapping asks nothing.

**Fix** [The reader waits](../one-inode-for-an-open-file.md), and Y2 says so. The reopening of such a path descriptor gives ESTALE.

**Test** `TestAReaderThatWaitsForASynchronousAppendSharesItsPages` fails without the fix.
