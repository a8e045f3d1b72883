# A frame that was removed before its sequence was complete mixes it

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** A requeued task's output was cleared, and its retry came last. It came with the counting of removals.

**Cause** A removal was placed by when the new file was written.

**Fix** It is placed by its own index, and does not count if a frame with the fewest predecessors came later.

**Test** `TestAFinishedShotStaysSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.
