# A sequence stays mixed after a whole take

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot, a take, its last frames again and then a whole take were mixed. So was a whole take that removed some frames first and overwrote the rest.

**Cause** Counts that are unequal stay so, and rewrites were judged apart from removals.

**Fix** From level 3 a file notes when its predecessor was written. The latest writes are one whole take if every predecessor is older than every present frame, and the frames came in order or have equal counts. The same index shows half a take that evens out unequal counts. Frames that come out of order after unequal counts stay mixed: a take with a retry, and half another, makes the same calls.

The first form of the new tests demanded that frames 1-4, 3-4, 1-4, 1-2 be mixed. Those calls are also three whole takes, the later two in the order 3, 4, 1, 2.

**Test** `TestAFinishedShotStaysSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts.
