# A frame that had got a new hard link was "written again" in the copy

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** The original was complete, and its copy had 21 of 24 frames written again.

**Cause** The walk met the new name first, copied it, and replaced the equal old name by a link. That counts as a rewrite.

**Fix** A name that only becomes a link keeps the history that it had. To put new names off until the old ones have been met would spare the copy too, but needs a second walk.

**Cost** Such a file is still copied again. An interrupt before its directory gets its records leaves it written again.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if a frame gets a new hard link".
