# After an upgrade, a mirror that still ran dropped every take's acceptances

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A mirror of level 3 went on beside clusters of level 4. No take was safe in its copies, nor in those that a new mirror made on top of them.

**Cause** The mirror talks only to mounts, so no floor applied to it. And a new mirror took the last copy for equal.

**Fix** A program tells the mount its level when it reserves a destination, and is refused below the mount floor. From then on, a copy's origin has a tag. After a copy without it, the trees are compared whole once, which carries the missing records.

**Cost** A mirror must be restarted with the new release before `upgrade finish --mounts`, or it stops. Its next transfer examines every name. Snapshots are told apart by 47 bits, where they had 63. One old copy in 65,536 has the tag by chance, and is not mended. Copies that were already taken stay as they are: refused, and never too safe.

**Test** `TestAProgramBelowTheMountFloorCopiesNoSnapshot`, and `TestACopyGetsItsOriginalsVerdict`, "if an earlier release made the last copy". The tester's reproducer starts at level 3, so it can no longer set up its case, and has not been adapted.
