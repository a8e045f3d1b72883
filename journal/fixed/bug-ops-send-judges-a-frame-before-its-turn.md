# Sending a snapshot failed on a frame that it had yet to copy

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A frame had other bytes with its old size and time, and its neighbour had got a hard link. `sync` exited with 1, though the copy was equal.

**Cause** The first walk, for the names that have gained links, already compared and set the records of their whole directories.

**Fix** Only the last walk keeps records, and it comes to those names too.

**Cost** Each such name is examined twice.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if the next frame gets a link".
