# A task exits with 0 after writing a moved-in frame in a replaced live directory

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** The mount had first known the frame under a name outside that directory. ced2b657 does the same.

**Cause** `noteChangeBelow` climbed by the oldest name of a file.

**Fix** It climbs by all, and counts only the tasks that the change may come from, since the names also lead through readers' views.

**Cost** A name that the file has lost counts too, so a task also fails if the live directory that had it before is replaced.

**Test** `TestOnlyTheWriterOfAFileFailsWhenItsLiveDirectoryIsReplaced`.
