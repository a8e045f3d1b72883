# A false notice kept a store unhealthy

**State** Fixed.

**Found by** `TestMalformedMessagesCrashNothingAndLoseNothing`, which draws its own seed. With 17437516631754424971 it failed in CI, and in about one further run of four.

**Cause** A malformed notice told a store to keep a version of a live session that nobody had written. The store wanted it, and no other had it. Only a verdict of "released" ended that,
and the shard called it staged for as long as the session lived. So `status` reported data that no store could give. Nothing was lost.

**Fix** If only a notice has asked for a version, no store has it, and the shard calls it staged, a review of its group decides. To believe the verdict alone would have let a deposed leader end a repair.
Our first try doubted every such version, and kept reviewing where a shard's list and its verdict disagreed.

**Test** `TestAStoreDoesNotLackWhatIsNotCommitted`, and `TestAStoreStillLacksWhatAnOldLeaderCallsStaged`, which fails without the review.
