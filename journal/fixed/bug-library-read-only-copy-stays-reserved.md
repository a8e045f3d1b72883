# A user's `sync` of a read-only directory left its destination reserved

**State** Fixed.

**Kind** Lasting outage of a subtree. Reservations caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 3 of 3. Its owner sent a snapshot whose top had the mode 555 twice, and then even her `chmod` gave EBUSY.

**Cause** The owner could reserve a directory without the right to write in it, but needed that to delete the marker.

**Fix** A process may always delete its own marker. The tester's [other lead](bug-mirror-with-nothing-to-send-stays-reserved.md) is open.

**Test** `TestOthersAtADestination`, "get in again after a user's read-only copy".

**Cost** None.
