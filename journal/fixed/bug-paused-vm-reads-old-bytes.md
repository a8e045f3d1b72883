# After a pause that its clocks did not show, an open descriptor read bytes that were overwritten long before

**State** Fixed.

**Kind** Wrong answers.

**Breaks** S10, B12.

**Seen** A mount without read leases was paused for 35 s, and its clocks with it (seed 970062). A read that began 5 s into the pause gave bytes that had been replaced over 2 s before it began.

**Cause** A record is believed for a second by the mount's own clocks. [The fix for paused virtual machines](bug-reads-paused-vm-mount.md) took away their leases, and left that second.

**Fix** Without read leases, each read and each `SEEK_DATA` or `SEEK_HOLE` of a live file asks its shard, even if the mount has its write lease, and so does `stat` of a file that is open on the mount (`client/clocks.go`).
So do `getxattr` and `listxattr`.
Nothing cheaper is sound: what the servers sent during the pause arrives only after it, and a read can come first.

At first three things still went by the clocks: `fstat` of a directory, a file's attributes through `O_PATH`, and the attributes of the mount's top. Now every request for a live node's
attributes asks (`withinMaxAge` in `internal/mount/attr.go`), and the kernel does not cache the top. That is the second variant below, widened to nodes that are not open, since
`O_PATH` sends no open. By itself that doubled the round trips of a path, and `TestPromisesHoldWithoutReadLeases` was still reading after 132 s of its 120.
So the request that follows a lookup now takes that lookup's record, if procfs shows one and the same `stat` or read-only `open` at both (`same_call.go`). Such a call pays one more round trip than
before, for the top. Other calls, and all callers in another pid namespace, pay two for each directory. Going by the order or the timing of requests would be wrong after `open(O_PATH)`.

**Built, and at first not kept.** Each of these gave right answers where it says so below. Each adds requests to ordinary calls, and the fault tests' final reading has little time to spare without leases.
The times are of `stat` five names deep, from one run each on an overloaded machine. Unchanged, it took 5.1 to 7.7 ms.

| Change | Seen |
|---|---|
| Believe no live record at all (one line in `isRecent`) | `fstat` of directories is right, but not of the top, which the kernel caches. Every walk takes 10.5 to 10.9 ms. 4,743 `readlink` calls on a link that was being replaced met none of the ESTALE that the code suggests. 40 s of busy libraries showed no wrong answer, and two readings of a tree that took over 5 s (seed 970082). |
| Ask for each directory that is open on the mount, and let the kernel not cache the top | `fstat` of directories and of the top is right. The kernel's request for a walk looks the same, so a walk through open directories takes 11.5 ms, against 7.4 ms. |
| The same, but only if procfs shows that the caller is in `fstat` | Right as well, at 7.7 against 5.6 ms. It needs a mount run by root, knew neither `statx` nor `fstatat`, and would add a request to each `opendir` of the C library. |

The second also went through `TestPromisesHoldWithoutReadLeases`, together with the change by which a writer's reads ask. It passed, but came within a third of two limits, and was left out for that.
Each column is one run, which passed, on eight cores of a busy machine. The runs do not show that the change is to blame: the final reading writes nothing, so a writer's reads cannot slow it, and yet it took longest with those alone.
A first run with both was stopped by hand during its faults, since `go test` had been given too short a time limit.

| | Limit | With neither | With a writer's reads (kept) | With both |
|---|---|---|---|---|
| The whole final reading | 120 s | 66 s | 94 s | 85 s |
| Its slowest tree | 5 s | 3.0 s | 3.4 s | 3.8 s |
| The slowest other call, outside faults | 5 s | 1.6 s | 1.8 s | 3.0 s |

**Test** `TestAnOpenReaderWithoutLeasesNoticesCommitsAtOnce` in `client/read_test.go`, and `TestAnOpenFileLagsByNoClockWithoutLeases` in `internal/lab/e2e/mounts/clocks_test.go`. Each fails without its part.
So do `TestExtendedAttributesLagByNoClockWithoutLeases` there, and `TestAFencedWriterWithoutLeasesReadsByNoClock` in `client`.
`TestAnOpenDirectoryLagsByNoClockWithoutLeases` and `TestAPathDescriptorLagsByNoClockWithoutLeases` are in the former file. Seed 970062 passed afterwards.

**Cost** Large, on a virtual machine without `--read-leases`, and none elsewhere. Each such call is a round trip, and waits in an outage, also in a file that the mount is writing. Over loopback on a very busy machine, in two runs each:

| | Before | After |
|---|---|---|
| Reading 4 KiB again | 0.2, 0.3 ms | 1.9, 2.1 ms |
| `fstat` | 0.1, 0.1 ms | 1.4, 1.8 ms |
| Reading 1 MiB for the first time | 3.7, 4.8 ms | 7.7, 10.6 ms |

**Attack** A second reader found no harm but the cost. By reading, a read now does every time what it did once a second, so an unlinked, rolled-back or fenced file gives the same answers, only sooner.
In an outage, reads of cached bytes and `fstat` now wait from its first moment. A write-back that compares a page asks too, and waits for nothing but the shard and a commit that has been applied.
Each read's answer also carries a page of the object map, so the cost grows with the file, up to that page's size.

With leases turned off for all its mounts, these tests of `internal/lab/e2e/mounts` passed once: `TestFencedWriters`, `TestRollbackUnderAWriter`, `TestMappingsLoseNothing`, `TestPageCache`, `TestReadsOfChangingFiles` and `TestCallersCanBeKilledDuringAnOutage`.
`TestMounts` had begun 94 scenarios without a failure, an unlinked open file among them, when that run's own time limit ended it. Page faults of a running program during an outage were not tried.

Another reader read the changes for a writer's reads and for extended attributes, and found no fault. A record that is ahead of uncommitted changes is waited for and not taken in, so a writer still reads its own bytes.
Extended attributes are asked for only on live directories and open files, and `security.capability` is still answered at once, so writes do not ask for it.
A write-back that compares pages now pays a round trip for each, and could lose its lease meanwhile. That was tried once, on two real mounts without leases: beside a rival that wrote to another page without rest, ten calls of `msync` took 8 to 416 ms, and none failed.
