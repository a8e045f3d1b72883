# A glance at deep files cost a shard twelve times what it was charged

**State** Fixed. [A file with several links](bug-glance-at-deep-links-is-undercharged.md) still costs more than it is charged.

**Kind** Security.

**Seen** A render credential that is limited to a subtree made 2,046 levels, and asked about a file at the bottom 256 times in one `Glance`. That took 15 ms of a processor, and its budget paid 1.2 ms.

**Cause** It came with [the poll of all open files](../limits/bug-mount-asynchronous-read-ends-early.md). To judge a file for a limited caller, the shard climbs from it to a subtree, and only the inode was charged.

**Fix** Each directory of the climb is charged too (`climbWeight` in `internal/meta/shard/glance.go`).

**Test** `TestAGlanceAtDeepFilesIsChargedForItsClimbs` in `internal/lab/hostile`, which failed first.

**Cost** For a limited caller the shard climbs twice, and charges 0.1 µs for each level.

**Attack** Its author tried a directory in place of the file. [A report of open files](bug-report-of-deep-files-is-undercharged.md) has the same fault.
A second reader saw the test fail without the fix, and measured on a loaded machine. A deep directory cost about what it was charged, but [a file with several links](bug-glance-at-deep-links-is-undercharged.md) cost three to seven times that.
