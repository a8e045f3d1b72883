# The crowd

Thousands of nodes start a task at one instant, and other nodes' saves should not notice. [The architecture](../docs/architecture.md#a-launch) has the design.

All figures are from `scripts/crowd`, with TLS, three metas, four shards and twelve stores. "Quiet" is a virtual machine of 32 cores, with 5 for the metas, 6 for the stores,
4 for the two saving mounts and 17 for the crowd, and `--reads 50`. Its runs differ by a third from one machine to the next. "Small" is 6 cores of a busy machine:
one each for the metas, the stores and the savers. A figure is from one run unless several are given.

## The roofline

A pinned first task makes about 85 calls to metas and 263 to stores, and needs up to 20 handshakes. Here a small call costs a server about 60 µs, mostly in the kernel, and a handshake 0.7 ms.
That is about 7 ms at the metas and 25 ms at the stores. We measured 26 and 39, the savers' share included. The client is the larger cost: 110 ms for a session, and 220 ms for a mount without its task's processes.
So on one machine the clients bound a launch, and the servers' job is to keep it out of the savers' way.

## Priorities

A leader [cannot tell](fixed/bug-launch-stalls-saves.md) a save's lookups from a launch's. Nor can it go by a connection's history, since renewals use other connections and other metas than commits do.
The client knows, so it says. Go has no priorities, so the server lets such calls in only when a processor has nothing to run. Slots held for the length of a call were not built:
a handler that waits for a barrier or a disk would keep one.

| Quiet: the savers' p50, p99 and maximum in ms, and the last task | 3,000 pinned sessions | 300 live sessions that trust no clock | 300 pinned mounts |
|---|---|---|---|
| Before the launch | 13, 39, 44 | 13, 40, 41 | 12, 41, 42 |
| No priorities (`e45da213`) | 3,881, 6,444, 7,001; 23 s | 4,945, 9,647, 10,421; 20 s | 1,950, 4,994, 6,006; 12 s |
| Only the wait for an idle processor (`038f53b3`) | 274, 2,583, 3,064; 18 s | 84, 553, 965; 20 s | 33, 454, 577; 8.8 s |
| All but the last three rows of the next table (`dea99428`) | 33, 157, 288; 23 s | 23, 77, 139; 42 s | 1,191, 2,525, 2,921; 6.8 s |

| Change | Its own gain |
|---|---|
| Yielding the core to other processes | Small, 40 live sessions: p99 1,289 to 259 ms, for a launch of 19.2 s against 16.5 |
| Then resting as long again | Small, 150 pinned: 2,434 to 1,096 ms. Four times as long gave 474, but doubled a live launch. |
| Knowing a crowd by how many read, not by how many wait, with a lower floor | Small, 200 pinned: 4,955 and 2,930 to 509 ms, for 16 s against 12.5 |
| A middle priority for first reads, and handshakes that give way | No gain was seen alone. They are for a saver that has rested and must dial, which the benchmark lacks. Tests show the order. |
| A floor for the steps of paths | Quiet, 300 live mounts on the servers' own cores: 138 to 59 s. The savers, on those cores too, went from a p99 of 2.5 s to 35 s. |
| A steady writer's reads are all urgent | Not measured. By reading, one that ran out of credit could not earn it back. |
| Passes after a long wait | Not measured. A call that waits holds up its connection, so a node's own commit or poll stood behind a round for each read. |

## Working things out once

On the small machine, with 150 pinned sessions and one change turned off at a time. Runs differ by a tenth.

| Change | Without | With |
|---|--:|--:|
| Kept subtrees: the metas' CPU | 5.7 s | 3.6 to 4.3 s |
| Direct links only after 128 renewals: the same | 4.7 s | 3.6 to 4.3 s |
| Hot small answers from memory: the stores' CPU | 7.0 s | 5.4 to 7.0 s; a profile had 28% in the reads that it spares |
| A shared check of a pin: questions to the shards for 128 tasks, in the simulation | one for each shard and each `FindPin` | 21. No gain in CPU was seen at 400 sessions. |
| Resuming TLS: CPU of both ends for a connection, three runs | 1.29, 1.22, 1.37 ms | 1.07, 1.03, 1.03 ms |
| Checking a certificate's signature once | 7% of the metas' profile | not measured |
| Timers that wake together: an idle mount's context switches a second, and its share of a core | 84, 0.38% | 54, 0.30% |

On the quiet machine 300 idle mounts added about 0.1% of a core each, and up to 0.3% in some runs. An idle mount has 7 MiB of its own. Its other 33 to 36 MiB are the program, which all share, and
[unmapping that would free nothing](mount-costs.md).

## Not kept

- **Followers that answer subtrees** (`c68c5022`, reverted). One answered only if it had applied the caller's position and point, in the caller's era, knew a leader, was not outvoted, and had not been refilled during the read.
  With one shard, a core for each meta, and 400 tasks that only list 450 files, the last ended after 3.2 and 2.6 s, against 2.7 and 2.6. A kept answer costs a copy, and a follower may cost a handshake.
- **Renewals and heartbeats in batches** were not built. 20,000 idle sessions cost the metas 1.5 cores, and a pinned task makes only 13 to 30 renewals. A live task that trusts no clock makes 3,800, for 0.3 s of the metas' CPU.
  One call that a meta passes on would cut those to a third. That is the next thing to build for such tasks.
- **Live reads outside the shard's lock.** The line keeps few readers in it, and subtrees already read a frozen state. The lock's waits were not traced.

## What failed

- **20,000 sessions** on one credential (`dea99428`, 80 files of 1 KiB each, twenty sessions to a connection since the machine allows 20,000 open files) all ran their task within 123 s, with no wrong answer.
  But three lost their session, and the savers' p99 was 40 s. The metas' five cores and the crowd's were full throughout. The logs were not kept. We suspect polls behind their fellows' reads, for which the passes were added, or starved clients. Three more runs lost none, but the search found
  [a way to lose them all](fixed/bug-heartbeats-of-a-crowd-never-leave-a-silent-leader.md).
- **Savers beside 20,000 sessions** still wait. Before and after the change to probes, the launch took 92 and 95 s, and their p99 was 54 and 73 s. In the second, on a busier host, leaders lost their majority seven times.
  Heartbeats and polls were over half of the metas' calls, and all are urgent. So are the 20,000 saves. `HoldPins` was served 58,000 times.
- **Beside 300 pinned mounts** the savers' p99 was 3.0, 5.1 and 3.6 s with priorities, and 5.8, 3.6 and 2.0 s without, in alternating runs of `46f2646f`. In none of the six did any of their calls to a server take 100 ms.
  Their mounts [waited for the kernel's table of mounts](fixed/bug-lookups-wait-for-the-table-of-mounts.md). The 454 ms above was luck.
- **3,000 sessions against three metas on one core** did not finish in 134 s, and saves waited for all of that. The cluster was then stopped under the benchmark, which counted 147 failures and 2 wrong answers.
  Their text was not kept; they were [files that went missing with the mounts](fixed/bug-bench-blames-an-unmounted-directory.md), as far as can be told. Two more runs, with and without priorities, were ended after a minute. In both, probes for a leader were over
  two thirds of all calls (590,000 and 548,000). The routers allowed the crowd 10,000 rounds of probes a second (`wire/restraint.go`), which is more than such metas can answer. With priorities it is worse,
  since probes are urgent: under 500 pins had been asked for, against 2,152. [Busy leaders are now probed rarely](bug-probes-drown-busy-metas.md).

## Wrong guesses

- That listings would be the metas' main cost. Handshakes were 42% of the first profile.
- That an idle processor means an idle core. A server is given twice the processors that it keeps busy.
- That the savers beside pinned mounts had run out of credit.

The questions that one machine could not answer are in [many-machines.md](many-machines.md).
