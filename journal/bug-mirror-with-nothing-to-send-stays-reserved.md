# A mirror with nothing to send leaves its destination reserved

**State** Open.

**Kind** Outage of a subtree for writers. Reservations caused it, and the last release lacks it.

**Found by** An independent tester of the library and of fixes (a model), by reading.

**Seen** A transfer is interrupted, and its snapshot is released and deleted. The mirror then succeeds, but changes at the destination give EBUSY until the next snapshot has arrived. A rollback there ends that too.

**Cause** A mirror with nothing to send does not look for a marker.

**Fix** None yet. Sending the last common snapshot again was tried, and undone, since that [stopped the mirror](bug-fix-mirror-stops-after-taking-back.md).

**Test** `TestOthersAtADestination`, "get in again if the snapshot on its way is deleted", which is expected to fail.
