# A glance at a deep file with several links costs a shard more than it is charged

**State** Open.

**Kind** Security.

**Breaks** T8.

**Seen** A render credential that is limited to a subtree asked 256 times in one `Glance` about a file with links in two directories, 600 levels down. On a loaded machine that took 49 to 90 ms of a processor, and was charged 16 ms.
At 2,000 levels it took 352 ms, and was charged 50 ms. A directory at the same depth cost about what it was charged.

**Cause** A climb from several parents keeps a set of the directories that it has seen (`Reader.Above`). [The charge for climbs](bug-glance-at-deep-files-is-undercharged.md) is the same with and without that set, and itself takes a second climb.

**Fix** None was tried. Such a climb could be charged more, or a glance could remember what it has found out about each directory.

**Test** `TestAGlanceAtADeepHardLinkIsChargedForItsClimbs` in `internal/lab/hostile` is expected to fail. It demands a higher charge, so a fix that makes the climb cheap needs another test.

**Cost** None.

**Known issue** A hostile client that is limited to a subtree can use several times its budget of a meta's processors, by polling a hard-linked file in a very deep directory. Revoke its credential.

**Attack** There is no fix to attack.
