# A pass that sync had finished was judged by the destination's old range

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** A pass with 4 of 6 frames was complete in the copy while the rest of the shot arrived.

**Cause** A directory got its range with its other attributes, after its subdirectories had lost their markers.

**Fix** It gets its range and its patterns to ignore before any name.

**Cost** Each directory's attributes are read once more.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if its range has grown".
