# After a coded cluster was shrunk, its stores were never safe to stop

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** After the documented shrinking from seven domains to five, `--safe-to-stop` refused four or five of the five stores.

**Cause.** Sets are never removed. Those of the old width held nothing, so the drain had put two of their columns on one store, and they were still weighed.

**Fix.** Sets of another width that are [known to be empty](../margins.md) count for nothing in `status`, `fsck`, `--safe-to-stop` and the planner. One that may hold anything still counts.

**Test.** `TestEveryStoreIsSafeToStopAfterShrinking`. **Cost.** None.
