# A glance at a deep file with several links costs a shard more than it is charged

**State** Fixed.

**Kind** Security.

**Breaks** T8.

**Seen** A render credential that is limited to a subtree asked 256 times in one `Glance` about a file with links in two directories, 600 levels down. On a loaded machine that took 49 to 90 ms of a processor, and was charged 16 ms.
At 2,000 levels it took 352 ms, and was charged 50 ms. A directory at the same depth cost about what it was charged.

**Cause** A climb from several parents keeps a set of the directories that it has seen (`Reader.Above`). [The charge for climbs](bug-glance-at-deep-files-is-undercharged.md) is the same with and without that set, and itself takes a second climb.

**Fix** `eachVisible` counts the steps of the climb itself, so the second climb is gone. Each costs 480 ns, as in a commit, where it had cost 120 ns. The figures above make about 350 ns for one step.
Remembering each directory's answer would help only within a batch of 32 files, since the tree may change between batches, and a caller can name files in different branches.

**Test** `TestAGlanceAtADeepHardLinkIsChargedForItsClimbs` in `internal/lab/hostile`.

**Cost** A limited mount pays about 5 µs of its budget for a file that is ten levels below its subtree.
