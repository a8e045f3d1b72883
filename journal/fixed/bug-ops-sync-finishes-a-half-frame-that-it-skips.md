# A sync that copied nothing made a dead writer's half frame complete

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A shot was copied to a local disk and synced back. The sync said "0 copied", and the half cache passed.

**Cause** The mark of any file with its source's size and time was cleared, unless the source had one too.

**Fix** Only the sending of a snapshot clears a mark. Any other run copies the file again, behind its snapshot, and only if the mark is a sync's own: one that a run has carried over, as the stamp shows, or one that is younger than an interrupted run's marker.

**Cost** A mark that an earlier release has carried over stays until the original changes, or the copy is removed.

**Test** `TestACopyGetsItsOriginalsVerdict`, "and half a frame is not finished by a copy", "if a frame is closed after the copy" and "if a killed run has left a file open".
