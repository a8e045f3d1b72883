# A report of deep open files costs a shard far more than it is charged

**State** Fixed.

**Kind** Security.

**Breaks** T8.

**Seen** A render credential that is limited to a subtree made 2,046 levels, and named a file at the bottom 10,000 times in one `Attend`. That took 0.85 s of a processor, and is charged 5 ms. A report may name a hundred times as many.

**Cause** `allowPins` climbs from each file to a subtree, and the call pays only for the length of its list. Commits get their turn after every 32 files.

**Fix** It shares `eachVisible` with [a glance](bug-glance-at-deep-links-is-undercharged.md), and so pays after every 32 files. One charge at the end would be refunded to a caller who gives up.
The call also carries acknowledgements of recalled read leases, which are taken before any charge. A mount waits only if it is over its budget.

**Test** `TestAReportOfDeepOpenFilesIsChargedForItsClimbs` in `internal/lab/hostile`.

**Cost** Each `Attend` takes 10 µs more of its caller's budget, and each file that it checks what a glance would.
