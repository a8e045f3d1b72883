# After a pause that its clocks did not show, an open descriptor read bytes that were overwritten long before

**State** Partly fixed.

**Kind** Wrong answers.

**Breaks** S10, B12.

**Seen** A mount without read leases was paused for 35 s, and its clocks with it (seed 970062). A read that began 5 s into the pause gave bytes that had been replaced over 2 s before it began.

**Cause** A record is believed for a second by the mount's own clocks. [The fix for paused virtual machines](bug-reads-paused-vm-mount.md) took away their leases, and left that second.

**Fix** Without read leases, each read and each `SEEK_DATA` or `SEEK_HOLE` of a live file asks its shard, and so does `stat` of a file that is open on the mount (`client/clocks.go`).
Nothing cheaper is sound: what the servers sent during the pause arrives only after it, and a read can come first.

What still goes by the clocks, for a second after such a pause: `fstat` of a directory or through `O_PATH`, the attributes of the mount's top, extended attributes through a descriptor,
and reads of a file whose write lease the mount had when a pause of over 30 s began, until it hears of its fence.

**Left to try:** to believe no live record at all without leases. That is one line in `isRecent`, and 40 s of busy libraries on an overloaded machine showed no wrong answer with it, and two readings of a tree that took over 5 s (seed 970082).
It was not kept, since too little was checked. The mount often looks at a record just after the answer that brought it, as for `readlink` after a lookup, and by the code would then meet ESTALE for a name that has just been replaced. It also adds a request to each step of a path.

**Test** `TestAnOpenReaderWithoutLeasesNoticesCommitsAtOnce` in `client/read_test.go`, and `TestAnOpenFileLagsByNoClockWithoutLeases` in `internal/e2e/mounts/clocks_test.go`. Each fails without its part.
`TestAnOpenDirectoryLagsByNoClockWithoutLeases` beside it is marked. Seed 970062 passed afterwards.

**Cost** Large, on a virtual machine without `--read-leases`, and none elsewhere. Each such call is a round trip. Over loopback on a very busy machine, in two runs each:

| | Before | After |
|---|---|---|
| Reading 4 KiB again | 0.2, 0.3 ms | 1.9, 2.1 ms |
| `fstat` | 0.1, 0.1 ms | 1.4, 1.8 ms |
| Reading 1 MiB for the first time | 3.7, 4.8 ms | 7.7, 10.6 ms |

**Known issue** For a second after a virtual machine resumes from a pause that its clocks did not show, an open descriptor can give a directory's old attributes, or old extended attributes. If the pause got it fenced, it can also read old bytes of a file that it was writing. Open it again.

**Attack** A second reader found no harm but the cost. By reading, a read now does every time what it did once a second, so an unlinked, rolled-back or fenced file gives the same answers, only sooner.
In an outage, reads of cached bytes and `fstat` now wait from its first moment. A write-back that compares a page asks only while the write lease is elsewhere, and waits for nothing but the shard and a commit that has been applied.
Each read's answer also carries a page of the object map, so the cost grows with the file, up to that page's size.

With leases turned off for all its mounts, these tests of `internal/e2e/mounts` passed once: `TestFencedWriters`, `TestRollbackUnderAWriter`, `TestMappingsLoseNothing`, `TestPageCache`, `TestReadsOfChangingFiles` and `TestCallersCanBeKilledDuringAnOutage`.
`TestMounts` had begun 94 scenarios without a failure, an unlinked open file among them, when that run's own time limit ended it. Page faults of a running program during an outage were not tried.
