# After dead stores were removed, coded data was healthy but no longer survived two domains

**State** Fixed.

**Found by** an independent tester of the stores (a model).

**How it showed.** Two of six stores died and were removed. `status` and `fsck` were content, and `erasure status` said "any 2". Two more failures lost 25 to 30 of 90 files.

**Cause.** Repair put two columns of a set on one store. `Map.Narrow` is false when the cluster has fewer domains than the set has columns, since the planner can do nothing
about it, and `status` and `fsck` asked that same function. `erasure status` printed the parity count. No stripe could be made, so nothing moved.

**Fix.** Health goes by [the margin](../margins.md) of every set that holds data, and `erasure status` prints that. The data moves to a narrower code.
A cluster that is in this state is found and mended as soon as it runs the new release.

**Tests.** `TestCodedDataSurvivesTwoDomainsAgainAfterTwoAreRemoved`, `TestSetsThatKeepThePromiseAreFormedWhileDomainsDie`. The cost is in [the design](../margins.md).
