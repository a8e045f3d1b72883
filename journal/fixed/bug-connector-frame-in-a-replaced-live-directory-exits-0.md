# A task that wrote its open frame in a replaced live directory exited with 0

**State** Fixed.

**Found by** An independent tester of the connectors (a model).

**Seen** `mv render v1; mkdir render` came between a task's open of its frame and its write. The frame was in `v1`. ced2b657 has it too.

**Cause** The path is checked again at a task's end only after changes in subdirectories, and `chmod` and its kin did not count.

**Fix** Every change at or below a live directory counts.

**Cost** A task also fails if that directory is moved between its last write and its end.

**Test** `TestATaskFailsThatWritesItsOpenFrameInAReplacedLiveDirectory`.
