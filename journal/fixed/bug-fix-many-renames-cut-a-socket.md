# A socket or a FIFO was cut off once another mount had renamed it 17 times

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** After the 17th rename, the new name no longer led to the listener.

**Cause** A file with more former names than one lookup checks got a new node, and programs meet at a socket's node.

**Fix** A socket or a FIFO keeps its node, however many names that has had.

**Test** `TestAFIFOOutlastsManyRenamesElsewhere`.

**Cost** None.
