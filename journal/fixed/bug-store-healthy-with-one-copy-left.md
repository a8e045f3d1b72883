# After a give-up the cluster was healthy while sound files had one copy

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** Three of six domains were lost, and the runbook was followed to its end. `status` and `fsck` exited with 0. The next disk lost 4 to 9 more files.

**Cause.** The sound objects of a broken stripe have only their own piece. They could not move, since no set had five domains. Pieces that are given up are
no longer listed, so no store lacked anything, and nobody asked whether a stripe had parity left.

**Fix.** They move to [a narrower code](../margins.md), ahead of other coding. Until then each shard reports their bytes, and `status`, `fsck` and `--safe-to-stop` object.
That also holds for the time that a rescue takes in a cluster with enough domains.

**Test.** `TestWhatIsLeftAfterAGiveUpGetsItsProtectionBack`. The cost is in [the design](../margins.md).
