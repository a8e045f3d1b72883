# A task exits with 0 after writing a moved-in frame in a replaced live directory

**State** Open.

**Found by** An independent tester of a fix (a model).

**Seen** The mount had first known the frame under a name outside that directory. ced2b657 does the same.

**Cause** `noteChangeBelow` climbs by the oldest name of a file, and should climb by all. That has not been tried.

**Test** The marked reproducer of this name.
