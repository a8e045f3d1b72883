# A false report of a store stalled the timeline's leader

**State** Fixed.

**Found by** `TestMalformedMessagesCrashNothingAndLoseNothing`, in 2 of about 45 runs (seeds 13844719616168486889 and 5840639927356349023). The cluster stayed "full" for a minute, and each took 110 s of processor time in place of 12.
We have no stack of those runs. The same kind of reports, given to `placement.Plan` alone, stalled it within six tries.

**Cause** The planner [forms groups again](../repair-while-a-recovery-is-pending.md) that a store holds and the map lacks. Their numbers have no gaps, so a report of group 1,048,577 asked for a million.
The leader's loop, which also fences clients and takes stores for down, stayed in that plan.

**Fix** A store says so only while a recovery is pending, and now the planner believes it only then. In that state a server's false report can still do this harm.

**Test** `TestOnlyAPendingRecoveryFormsGroupsThatStoresReport`. With the fix, 9,500 tries of random reports all ended in a settled map.
