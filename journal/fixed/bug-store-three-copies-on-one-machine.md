# After one machine was added to a full cluster, new files had all three copies on it, under "Healthy"

**State** Fixed.

**Seen** Three full machines of one disk got a fourth with six. When that one was lost, about half of the confirmed files had no copy.

**Cause** When no group was writable, the planner formed groups from the stores that were not full, in whatever domains those were. Neither `status` nor `fsck` looked at domains.

**Fix** A group is *narrow* if it spans fewer domains than the stores allow, counting those that are full or away (`internal/placement/domains.go`).
No narrow group is formed. A newcomer that is cut off is not replaced at the price of a domain, and repair uses a store's margin before it gives one up.
Narrow groups are widened before anything is evened out. `status` and `fsck` name them.

**Test** `TestOneMachineAddedToAFullClusterGetsNoGroupToItself` and `TestRepairUsesTheMarginRatherThanGiveUpADomain` in `internal/placement`,
and the cases "narrow group" in `internal/admin`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** Availability: a full cluster that gets one machine gives ENOSPC until enough groups have moved. With exactly three domains, no group is added while one is away,
and a newcomer that is cut off stays unless its domain has another store. A cluster with a narrow group is not healthy.

**Attack** A second reader reran the reproducer, and gave the planner 400 random histories of drains, removals, full stores, outages and new disks, on two to five domains.
Every plan came to an end, none formed a narrow group, and no group's listed stores lost a domain. The rule for a newcomer that is cut off now has a test,
`TestANewcomerThatIsCutOffIsNotReplacedAtThePriceOfADomain`, which fails without it. `realmfs up` makes each store a domain, so it never has a narrow group.
