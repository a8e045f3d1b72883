# A cancelled take hides half a pass

**State** Fixed.

**Seen** `snapshot frames` said "safe to review" beside half a pass that no take declares, if a cancelled take had declared the same pattern for other frames.

**Found by** An [independent check](../check-of-the-last-fixes.md) (a model).

**Cause** The review looked for others' frames only in the cancelled take's range, and then left out every file that had its pattern.

**Fix** A cancelled take gives up the paths of its own frames, and no others.

**Test** `TestAShotIsNotSafeBesideHalfAnUndeclaredPass`.
