# The tail of a save

**Problem** In `burst` a default mount's p99 save took over twice as long as MooseFS's. The slowest saves waited about as long in the open and the rename as in their writes, and nobody knew for what.

All figures are in ms, from quiet virtual machines with 32 cores and one disk, through four default mounts. Each table is from one machine, with its variants in turn.

| p99 save, three rounds | `burst` | `plain-burst` |
|---|---|---|
| MooseFS | 34, 28, 27 | 26, 56, 17 |
| `bd3f0ca6` | 72, 76, 63 | 32, 43, 38 |
| This release before the work on speed, with the probes switched off | 66, 70, 56 | 37, 28, 27 |

## Where the time goes

Probes recorded each system call of the benchmark, each request of the kernel, each call, sync and pause of the collector, and when each entry of the log was cut, sent and answered.
They were in the build `9e2e8c56`, and are lost, with their scripts. We did not use Go's execution tracer, which cannot see a caller that waits in the kernel.

Means of the slowest 2.5% of 1,101 saves, three runs. Those include the second of warming up. Nine in ten are saves by rename, and two in three write 4 KiB at a time.

| | The slowest | All others |
|---|---|--:|
| In line for the kernel's lock on the directory (the silences within an open or a rename) | 15.3, 14.7, 14.0 | 1.2 |
| Holding that lock, and waiting for another frame's writes, staging and commit (P2) | 9.1, 13.1, 10.8 | 1.1 |
| In line for a [turn](taking-turns.md) to write | 9.2, 4.1, 4.3 | 0.7 |
| Its own writes | 10.1, 12.6, 10.9 | 3.5 |
| Its paths: about 20 requests, with their round trips | 7.7, 9.0, 9.2 | 4.2 |
| Its commits of names | 4.2, 5.3, 4.9 | 2.0 |
| Its close | 13.0, 7.0, 7.8 | 4.8 |
| In all | 69, 67, 63 | 18 |

**The tail is a queue in one mount, and the servers have none.** In the same runs:

| | Median | p99 | Median during the slowest saves |
|---|--:|--:|--:|
| Staging, as the mount sees it | 2.2 | 4.6 | 2.5 |
| A store's write and sync | 1.1 | 2.4 | 1.2 |
| A commit on one shard | 1.7 | 4.1 | 2.2 |
| A sync of Raft's log | 0.4 | 1.6 | 0.5 |
| A read at a shard | 0.6 | 1.9 | 0.7 |
| A pause of a mount's collector (70 in a run) | 0.2 | 1.7 | 0.3 |

That rules out the disk, the stores' group commit and the collector's pauses. Snapshots' events were not switched off, but they could only show in the commits.
Commits across shards take 7 to 8 ms, but there are 46 in a run, and they add at most 1.2 to the slowest saves. A commit that waits for another of names, on the same shard, adds 0.2.

**The roofline.** A save by rename in 4 KiB writes that meets no other takes about 28, going by those means: 6 to open, 10 to write, 5 to close and 7 to rename. MooseFS's whole p99 is no more.
So no order of the queue can reach the target. The writes and the round trips must get cheaper too.

## A convoy at the directory's lock

A change of a name took its place in the log [as of its last lookup](order-of-calls.md). The kernel makes that lookup under the directory's lock. So of four creates in line, the third and the fourth looked their names up after the first had begun to write.
Each then waited for that whole frame, with the lock held, and so let further frames begin before the next one's lookup. Yet all four calls had begun before any of those writes.

**Decision** A change takes its place as of the first step of its path, which comes before the lock (`internal/mount/first_steps.go`). The [count of system calls](counting-system-calls.md) shows that the step was of the same call.
Where calls are not counted, the last lookup still decides. No promise changes: the change overtakes only writes that were issued after it.

Both variants have one walk for a call and early lookups, as at `19ef146e`, and the probes. The product has less of the first and not the second, and was not timed again. Each round has another seed. This machine was a fifth slower than the first. "Peak" is the burst's rate, held for 4 s.

| | By the last lookup | **By the first step** | No wait for writes at all, which breaks P2 |
|---|---|---|---|
| `burst`, p99 | 74, 69, 99, 92 | 61, 63, 61, 84 | |
| its longest save | 92, 90, 156, 137 | 83, 85, 86, 125 | |
| its median | 18.1, 16.2, 18.5, 18.6 | 16.9, 16.8, 16.1, 18.8 | |
| Peak, p99 | 86, 99, 82, 161 | 73, 81, 74, 81 | 58, 82, 72, 65 |
| The slowest 2.5% there: in line for the lock | 30, 33, 23, 89 | 12, 13, 10, 10 | 5, 3, 6, 3 |
| and in line for a turn | 9, 13, 16, 5 | 12, 21, 15, 20 | 17, 43, 27, 27 |

The p99 fell in all eight pairs, by 9 to 50%, and by 16% at the median. In the pair with 161, the servers were slower too.

**The queue then moves to the turn.** Even without P2's wait, only a further tenth goes. A mount writes one frame at a time, and at the peak that alone keeps it busy for two fifths of the time.

A write there takes about 180 µs. The mount's own part, with the answer, has a mean of 68. The next write follows after 57 on average if the device has no other request meanwhile.
In two cases of five it has one, and the gap is then 215. So the one reader's other work, and its hand-overs, are about a third of a frame's time.

## A stall of the whole mount

In all three traces, the longest save had one request that took 24 to 41 ms without waiting for the log or a server. It was a FLUSH or a GETATTR, at the same moment of each run, while it warmed up.
Both open a file in procfs, and the mount keeps such a descriptor for each of up to 256 calling threads. When a process's table of descriptors is full, the kernel doubles it, and waits for a grace period of RCU.
The device's reader makes that call, so the whole mount stands still. That happens only a few times in a mount's life, but just when more threads call than ever before.

**Decision** A mount has its table widened to 4,096 as it starts, in the background (`internal/process/tuning/descriptors.go`). That takes 32 KiB.

On a busy machine, 300 threads each made one `stat`. The slowest took 35, 26 and 37 ms, and was the 230th each time. With the wider table it took 1.9, 2.9 and 6.0.
We had first suspected the search of a closing process's mappings, which took at most 0.3 ms. The bursts were not traced again afterwards, and three later traces had long FLUSHes that may have another cause.

## What is left

**The target is missed:** the p99 of `burst` is still about twice MooseFS's, where it should be 0.9 times. `plain-burst` was not run after these changes.
`BUSY=1` in `scripts/compare` keeps every core busy, but has not been run yet. There are no figures with TLS, or without snapshots.

1. Make small writes cheap, for `O_RDWR` too. That shortens the turns, and with them every wait in the tables above.
2. Take the round trips out from under the directory's lock. What is left of the line there is those, and each call's own commit.
3. Turns that files on one shard share, and no turns at all, have since [gained nothing](several-readers.md). The build `1737749a` had both.
   It also had the probes, and a passthrough for small writes. The load was `burst` with `--burst 1 --rate 350 --duration 4s`.

We built none of these three ideas, since the trace gives them little of this tail:

| Idea | Its bound, reasoned from the trace |
|---|---|
| Send a frame while it is written | Staging takes 2.2, and the store's sync 1.1 of that. A slow save waits for two or three stagings. |
| Let a small file's bytes ride in its commit | Frames of 400 KB are too large for Raft's log. It would serve `tar`. |
| Spare the create's commit | 2.5 of 66, and the name would no longer be confirmed when the call returns. |

## Against bd3f0ca6

`SCALE=0.2 scripts/compare DIR burst tasks` on a quiet machine with 32 cores, three runs of each commit in turn, with MooseFS in each. Default mounts, in ms. The disk's speed varied by half between runs, and MooseFS's p99 by a quarter.

| | bd3f0ca6 | 8515bc13 | MooseFS, all six runs |
|---|---|---|---|
| `burst`, p99 | 66, 63, 96 | 56, 47, 50 | 24 to 32 |
| Its longest save | 115, 73, 142 | 101, 57, 66 | 31 to 35 |
| A third task | 1,502, 1,628, 1,427 | 1,271, 1,366, 1,262 | 316 to 389 |
| A first pinned task | 168, 178, 168 | 178, 206, 182 | 459 to 509 |
| A third pinned task | 37, 46, 46 | 43, 44, 56 | |
| Its calls to servers | 93 | 22 | |

So the p99 is 1.7 to 2.1 times MooseFS's, and was 2.1 to 3.3 times. On loopback a pinned task has gained nothing, and a first one is about 8% slower.
