# A mirror with nothing to send leaves its destination reserved

**State** Fixed.

**Kind** Outage of a subtree for writers. Reservations caused it, and the last release lacks it.

**Found by** An independent tester of the library and of fixes (a model), by reading.

**Seen** A transfer is interrupted, and its snapshot is released and deleted. The mirror then succeeds, but changes at the destination give EBUSY until the next snapshot has arrived. A rollback there ends that too.

**Cause** A mirror with nothing to send did not look for a marker.

**Fix** It now sends the last common snapshot again, and ends the reservation (`internal/snapshot/send/give_up.go`). If the tree then differs from that copy, as by files that were made again,
a marker that reserves nothing takes the old one's place. Others' changes are counted from there. With no common snapshot, or with a newer copy that the source has lost, the tree stays as it is.
A marker of `sync` is left alone, since that may be running.

**What failed** Sending it again without such a marker [stopped the mirror](bug-fix-mirror-stops-after-taking-back.md).

**Test** `TestOthersAtADestination`, in its cases of a snapshot that is deleted and of transfers that are given up.
