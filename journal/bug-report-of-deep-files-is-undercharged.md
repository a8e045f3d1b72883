# A report of deep open files costs a shard far more than it is charged

**State** Open.

**Kind** Security.

**Breaks** T8.

**Seen** A render credential that is limited to a subtree made 2,046 levels, and named a file at the bottom 10,000 times in one `Attend`. That took 0.85 s of a processor, and is charged 5 ms. A report may name a hundred times as many.

**Cause** `allowPins` climbs from each file to a subtree, and the call pays only for the length of its list. Commits get their turn after every 32 files.

**Fix** None was tried. It could be charged as [a glance](bug-glance-at-deep-files-is-undercharged.md) is. But this call also carries the answers to recalls, so slowing it for honest mounts needs its own check.

**Test** `TestAReportOfDeepOpenFilesIsChargedForItsClimbs` in `internal/lab/hostile` is expected to fail.

**Cost** None.

**Known issue** A hostile client that is limited to a subtree can keep a meta's processors busy beyond its budget, by reporting open files in a very deep directory. Revoke its credential.

**Attack** There is no fix to attack.
