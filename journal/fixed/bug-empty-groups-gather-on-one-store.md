# Empty groups gathered on the store that held least

**State** Fixed.

**Found by** `TestColumnsStayApartAndEvenThroughALossADrainAndGrowth`, which failed once in CI, and then in 4 of 2,228 runs that were made to find the cause.

**Seen** With coded data, a store ended 5.5% below its share, where 5% are promised (O14). It had 89 groups and columns.

**Cause** Repairs and drains gave each group to the store with the least load. An empty group adds little, so one store got dozens. Their weight then passed for a column that it lacked, and it would have got their writes too.

**Fix** A group that is too light for evening out goes to the store with the fewest groups, as a new one does.

**Test** `TestEmptyGroupsDoNotGatherOnAStoreThatHoldsLess`, in which a store went from 24 groups to 88. The older test is unchanged, and has since passed 3,031 runs of 3,031.

**Cost** None known.
