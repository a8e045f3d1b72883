# A user's `sync` of a read-only directory left its destination reserved

**State** Fixed.

**Kind** Lasting outage of a subtree. Reservations caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 3 of 3. Its owner sent a snapshot whose top had the mode 555 twice, and then even her `chmod` gave EBUSY. By reading, a mirror also left its reservation if the snapshot of a failed transfer was deleted.

**Cause** The owner could reserve a directory without the right to write in it, but needed that to delete the marker. And a mirror with nothing to send did not look for a marker.

**Fix** A process may always delete its own marker. A mirror that finds one, and has nothing to send, sends the last common snapshot again, which also takes the half transfer back.

**Test** `TestOthersAtADestination`, the two cases "get in again".

**Cost** None.
