# A mirror stopped after it had taken back a transfer

**State** Fixed.

**Kind** Lasting false error. A fix caused it, and no release had it.

**Found by** An independent tester of the copies' fixes (a model).

**Seen** 2 of 2. A transfer was interrupted, its snapshot was deleted, and the mirror ran before the next snapshot existed. That one then gave "the destination has files or changes that did not come from the source".

**Cause** To end its reservation, the mirror sent the last common snapshot again, and took no copy, since one existed. The files that it made again differed from that copy's, and passed for others' changes.

**Fix** That fix was undone. [Its successor](bug-mirror-with-nothing-to-send-stays-reserved.md) records the tree in a marker.
A second copy of the common snapshot was rejected, by reading. It would stand after any newer copies that the source has lost, so `--keep` could delete those, and a mirror that reads the destination would skip them.

**Test** `TestOthersAtADestination`, "are not blamed for a transfer that was given up".
