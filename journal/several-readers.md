# Several readers

**Problem** [The tail of a save](the-tail-of-a-save.md) is a queue in one mount. A frame's turn lasts as long as its writes, and in a burst each of those took 180 µs.
One worker at a time read the device. Whenever another caller's request had to wait, the next WRITE woke Go's poller, then the dispatcher, and then a worker.
A worker that had answered could not poll either, if a sleeping one had the right to read.

**Roofline** Where caller and reader share a core, a WRITE of 4 KiB takes about 22 µs on the machine used here. Across cores it takes about 75, since the answer alone needs an interrupt and wakes a halted core.

**Decision** Any worker may read (`internal/mount/device/reader.go`). Once two threads have asked within 10 ms, the device is *crowded*. A worker that takes a request then leaves another one polling, and polls last 2 ms.
A mount has at least four of Go's processors, since two may be polling. A lone caller is served as before.

Requests of different threads could always overlap. But nobody waits for a RELEASE or a write-back, so the next request can be its own caller's. The device is barred until such a request is over or relieved, which keeps the old order.

## Each change's gain

A quiet virtual machine with 32 AMD cores, four default mounts, and the burst's rate held for 3 s: `burst` with `--burst 1 --rate 350 --duration 3s`. The build was `dcafa71b`, whose probes and variants are lost.
The variants took turns, and each round had another seed. The two columns are from two machines. "Met" is the mean gap between two writes of a frame, if the device had another request meanwhile.

| p99 save, ms | First machine | Second | Met, µs |
|---|---|---|--:|
| One reader, two processors | 59, 58, 48 | 60, 63 | 176 to 204 |
| Any worker may read, but only one polls | 58, 57, 54 | | 164 to 185 |
| and four processors | 53, 47, 63 | | 162 to 185 |
| Two poll, for 0.5 ms, if threads ask within 2 ms | 47, 39, 52 | 45, 43 | 105 to 127 |
| Three poll, with eight processors | 46, 47, 59 | | 112 to 129 |
| **Two poll, for 2 ms, if threads ask within 10 ms** | | **36, 37** | 92 |
| The same for 1 ms, and 0.4 ms for a lone caller | | 38, 37 | 96 |
| For 3 ms, and 1 ms for a lone caller | 38, 40, 47 | | 101 to 118 |

The host disturbed the first machine's third round. On the second machine the median fell from 18 ms to 13, and the longest save from 81 and 93 to 51 and 49.
The slowest 2.5% waited 13 ms for a turn and now 3.5, and 9 for a directory's lock and now 3.

**It costs** up to two cores that spin while a mount is crowded and the machine has them to spare. In the whole scenarios below, the mounts' CPU rose by half, and that is a real price on a node that is paid by the core. A worker that loses its core stops polling, and the pauses grow as before.

## The whole scenarios

A third machine of that kind, four default mounts, a fresh cluster for each run, and three rounds in turn. Both columns of realmfs are `9edf7b94`, the first with the old reader put back. No answer was wrong.
A run has about 1,000 saves, so its p99.9 is the longest or the second longest.

| ms | One reader | **Several** | MooseFS |
|---|---|---|---|
| `burst`, median | 15.1, 11.8, 13.5 | 11.6, 10.7, 11.1 | 10.3, 7.6, 8.4 |
| p99 | 51, 47, 53 | **35, 32, 37** | 35, 23, 30 |
| p99.9 | 65, 70, 65 | 43, 58, 46 | 40, 27, 36 |
| The longest | 74, 70, 69 | 45, 58, 49 | 41, 27, 39 |
| The four mounts' CPU, s | 19, 16, 18 | 28, 26, 27 | 9, 7, 8 |
| `plain-burst`, median | 10.7, 8.9, 11.5 | 10.6, 8.2, 10.2 | 8.7, 9.2, 10.3 |
| p99 | 26, 22, 31 | **25, 17, 22** | 15, 17, 22 |
| p99.9 | 32, 33, 40 | 36, 22, 26 | 16, 20, 29 |
| The longest | 38, 33, 40 | 39, 22, 28 | 16, 20, 30 |
| The four mounts' CPU, s | 17, 14, 18 | 27, 22, 27 | 5, 5, 6 |

**The target of 0.9 times MooseFS is still missed.** `burst` has 1.0, 1.4 and 1.2, and `plain-burst` 1.7, 1.0 and 1.0.

What stands in the way is no longer mainly a queue. These are the means of the slowest 2.5% at the peak, from the two traces of the chosen variant:

| | ms |
|---|--:|
| Its own writes, at 80 to 90 µs each. [Answering them from the writer's core](answering-from-the-writers-core.md) did not help. | 8.5 |
| Its close, with one staging and one commit | 5 |
| Its two commits of names | 4 |
| Its paths | about 7 |
| In line for a turn | 3.5 |
| In line for a directory's lock | 3 |
| A create or a rename that waits for another frame (P2) | about 6 |
| In all | 37 |

The last three rows grow with the time that others' writes take. So half of the tail still comes from the cost of a WRITE, which only [a gate](gate.md) has removed.

## What gained nothing

All have two pollers.

| Try | p99, ms | Why |
|---|---|---|
| No turns | 65, 55, 70, against 46, 47, 59 | Over 200 commits cross shards, where 12 did. The slowest saves wait 15 to 23 ms for those. |
| Files on one shard share a turn | 42, 50, 152, against 47, 39, 52 | The wait for a turn goes, but 15 to 83 commits cross shards. It has the old cliff. |
| Hardly any collections | 57, 53, 51, against 47, 39, 52 | Fresh memory costs more than the collector. A WRITE's own part rises from 60 µs to between 72 and 104. |
| A loop under `SCHED_IDLE` on every core, so that none halts | 76, 64, 79 | The interrupt remains, and commits take twice as long. It was only a probe. |

**The turns stay, because P2 needs them or worse.** Once the writes of two files have returned in turn, no snapshot may hold all of one without the other's earlier ones. So they need one commit, across shards as a rule.
The only other way is to delay writes that have not returned, and that is a turn.

**We did not move the wait of a create or a rename out from under the directory's lock.** Whoever is in line behind it began later, and so must follow the same frames and more.
And the change would no longer share its commit with those frames. That is reasoned, not measured.

## With every core busy

A busy loop on each of the 32 cores, which slows the servers too, overloads the cluster at that rate. The p99 was 588 and 545 ms with one reader, and 601 and 619 with two that poll for 0.5 ms.
A commit takes 7 ms there and a WRITE 500 µs, so frames outlast their turns and over 300 commits cross shards. Polling cannot mend that.

A farm's servers have cores of their own. To imitate that, we gave them nice -20 on four cores that each had a busy loop, and changed only the two mounts' scheduling. `burst --rate 30 --burst 1 --duration 4s`, three rounds in turn.
A whole CI ran on the same machine, so the p99, of 120 saves, is mostly noise.

| The mounts' threads | Median save, ms | p99 |
|---|---|---|
| As they are | 16, 16, 17 | 186, 110, 75 |
| Nice -15, for their scheduling group too | 10, 11, 9 | 71, 74, 88 |
| Time slices of 100 µs | 14, 19, 16 | 93, 69, 96 |
| Both | 10, 12, 10 | 169, 66, 57 |

In an earlier set, nice -15 for the threads alone gained nothing, since each process had an autogroup of its own. `SCHED_RR` for all threads nearly doubled the median, and tripled the p99.

**A mount does not raise its priority yet.** The weight is the lead to follow, and under systemd it must be that of the mount's cgroup wherever the cpu controller is on.
But a heavy poller no longer loses its core, and so would take up to two from a render. First measure that on a quiet machine, and poll less while the machine has no idle core.
