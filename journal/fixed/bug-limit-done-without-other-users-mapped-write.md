# A snapshot had one user's marker without another's earlier mapped write

**State** Fixed.

**Kind** Wrong answers.

**Found by** An independent tester of the known limits (a model). The documents had admitted it.

**Seen** One user wrote a frame through a mapping. Another then made `done` on the same mount. A snapshot had `done`, and a frame without those bytes.

**Cause** A change waited only for the mapped files of its own user, so that nobody could slow down the others. But P2 is about a mount.

**Fix** Every change and unlock waits for all of the mount's mapped files. [Other cases](bug-mount-mapped-store-missing-before-done.md) remain.

**Test** `TestAChangeFollowsAnotherUsersMappedWrites`. The unit test that pinned the filter lost that part.

**Cost** One user's writable mappings slow down everybody's changes on that mount, by a few requests for each mapped file.
