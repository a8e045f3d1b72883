# The copy of a mixed take is safe once its frames have been patched

**State** Fixed.

**Found by** An independent tester of `sync` and `mirror` (a model).

**Seen** Half a second take was mirrored, every header was patched, and that was mirrored too. The original was mixed, and the copy safe.

**Cause** A patch of a small frame reaches the copy as a rewrite, and a transfer never lowered a count. So every frame of the copy had been rewritten once since its last snapshot, as in a whole take.

**Fix** The copy gets its original's history as it is, if the transfer goes on from a common snapshot. So does one that has just been written for a patched original, if the whole sequence now equals the source's. For a while all of such a sequence did, and an idle `sync` wiped a destination's counts. That also mends a copy that stayed mixed after its original's half take was rolled back, which another tester (a model) found.

**Test** frame-history.sh in internal/lab/e2e/mounts.

**Cost** None.
