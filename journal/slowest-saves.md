# The slowest saves, traced

We put a time stamp on every FUSE request, call, sync and apply of every process, and merged them. The probes were
not kept. Figures are of the main job through 4 mounts, in ms, in runs taken in turn. "The large machine" is a quiet
virtual one with 32 cores and one disk. On "a small machine", with 8, everything takes about half as long. Both drift
by a fifth within minutes.

## Where the time goes

Means on the large machine, with the first three changes below:

| | kernel and program | lookups | create or open | writes | fsync | rename | in all |
|---|--:|--:|--:|--:|--:|--:|--:|
| a new file | 1.3 | 0.2 | 1.7 | 0.3 | 4.2 | | 7.8 |
| by a rename | 1.8 | 1.5 | 1.7 | 0.3 | 4.2 | 1.6 | 11.2 |
| the slowest 2.5% | 2.5 | 1.8 | 3.9 | 0.5 | 5.7 | 1.7 | 16.2 |

Nothing stalls. A read at a shard is 0.5 and a commit 1.3, much of it the waking of threads. The slowest saves are
mostly renames that met another save on their own mount: P2 makes a create or a rename wait for the other's staging and
commit. So the p99 is about a save by rename plus most of another save, and falls only with both.

## What changed

**A store writes from huge pages** (`store/engine/recent.go`). The disk took 1 MiB in 0.54 from one piece of memory, and
in 0.75 from 256. The ring that it is copied into also answers reads of new frames, which fell from 1.5 to 0.3 at the
store and no longer hold up the disk. Long batches are still written in place, so large frames cost no more CPU
(5.2 to 5.5 s against 5.0 to 5.5, for 2 GiB).

**A truncating open asks for the lease beside its lookup.** That saves a read.

**Two saves take turns to write** (`client/stream.go`). If their writes interleave, P2 allows only one step across
shards, which takes 5. That met 13 of 1,211 saves, and 4 of the slowest 24. A file's first write now waits, up to 3,
for another thread's burst to end. In the next run it met none.

**The reader of /dev/fuse answers a write itself**, and stayed awake for 200 µs, until we [took that out](cached-requests.md). The median
for 1 MiB in writes of 4 KiB, on a busy machine, two runs:

| | ms | the mounts' CPU, s |
|---|---|---|
| a new reader for each request | 30.8, 31.4 | 2.64, 2.63 |
| the same reader | 28.3, 26.8 | 1.83, 1.78 |
| which stays awake | 16.5, 15.7 | 1.89, 1.85 |

### The rename

The kernel always looks up a rename's new name. For a file just saved, within its directory, the mount now repeats
what the kernel believed (`mount/replace.go`), and the shard decides the rest. It does ask if the directory is sticky, the
old file is open here, or a hard link in that directory was seen lately. Such a save's lookups fell from 1.4 to 0.9.
The price is in [semantics.md](../docs/semantics.md): inotify can miss the end of a file that another client put there.

### The third copy

On one disk the three copies queue, and the first sync waits for all of them. So two of three answers gained nothing.
Holding the third back [had been tried](write-trade-offs.md), until the other two were done, which is just when the commit
needs the disk. We had it wait four times a write's usual time, up to 25.

| p50; p99 | all three at once | the third held back |
|---|---|---|
| The large machine | 11.0, 9.8, 9.6, 8.7; 20.5, 21.2, 20.3, 17.9 | 10.1, 9.7, 8.3, 8.5; 21.2, 20.4, 18.3, 17.9 |
| of those, new files | 10.5, 9.3, 9.1, 8.2; 18.7, 16.8, 17.4, 15.9 | 9.6, 9.0, 7.8, 8.1; 16.8, 15.7, 12.9, 14.4 |
| A small machine | 5.2, 5.2, 5.4, 5.5, 5.5; 9.9, 10.0, 9.8, 9.9, 10.3 | 5.1, 4.9, 5.1, 5.1, 5.2; 9.8, 9.6, 9.6, 9.4, 11.0 |
| Four machines, 2 ms apart | 21.6, 22.6, 23.2; 47.9, 46.0, 66.5 | 22.8, 23.7, 23.5; 45.8, 53.5, 49.8 |

It gains a twentieth at the median on one machine, and loses as much between machines. At the p99 of all saves neither is
shown. `2cf696b` has it everywhere, and `a982c7f` only for a group that is all on one machine. Then we took it out: no real
cluster has such groups, so it would only have flattered our own benchmark.

## Together

At `2cf696b`, with these six changes (the third copy's among them) switched off and on. On the large machine, 18 s each; the first and third
runs had fsync, and the others none:

| | Off | On |
|---|---|---|
| p50 | 13.2, 10.8, 10.5, 10.8 | 10.1, 9.7, 8.3, 8.5 |
| p99 | 32.0, 22.6, 21.2, 24.2 | 21.2, 20.4, 18.3, 17.9 |
| longest | 49, 36, 33, 34 | 32, 28, 24, 23 |

**We wanted a p99 of 15 there, and missed it.** The machine also got faster from run to run, which flatters "on" a little.
Medians for other saves, on small machines, without fsync. The runs of large frames are too short for a p99:

| Frames; writes | Off | On |
|---|---|---|
| 100 KiB; 32 KiB | 5.4, 4.3, 4.4 | 4.1, 4.1, 4.6 |
| 1 MiB; 4 KiB | 28.1, 28.7, 26.0 | 17.3, 17.8, 15.3 |
| 8 MiB; 1 MiB | 20.1, 25.2, 27.3 | 18.4, 17.0, 19.0 |
| 30 MiB; 256 KiB | 84, 75, 122 | 53, 68, 78 |

Between machines, at 30 saves a second, `c9fa973` had a p50 of 24.7, 26.2 and 23.6 and a p99 of 55, 59 and 54. The
new code is in the table of the third copy, under "all three at once". Sending 1 MiB took 8.5 there, through tunnels. At 70 saves a
second from one machine, the p99 was anything from 52 to 118 for the old code and the new alike.

## A regression that was none

Single runs of `realmfs farm`, with 40 clients and 700 saves a second, had given a p99 of 64 at `87fcd26` and 91 to 101 at
`dd7b80a`. In turn, on three machines for the servers and one for the clients, 15 s each:

| | `87fcd26` | Today | Today, with TLS |
|---|---|---|---|
| p50 | 16.0, 13.2, 13.3 | 12.2, 10.8, 10.9 | 12.0, 11.5, 11.3 |
| p99 | 29.6, 23.5, 23.5 | 21.3, 18.8, 18.8 | 20.7, 19.8, 19.1 |

"Today" is `164d35f` with the rename and the turns. `dd7b80a` itself was not run again.

## Wrong guesses, and what is left

- We suspected TCP's pacing (BBR). Reno saved 0.06 on loopback, and Cubic nothing that one run between machines showed.
- The ring first kept batches of every size, and two tests of rot no longer saw the disk. Small ones are cheap to read, so it
  keeps none. And Pebble's files in memory spoil a buffer that they are given, so the simulation does not cover the ring.
- The lookup before a create without `O_EXCL` stays: a sandbox may allow writing a file and forbid creating it.
- Not built: sending a frame while it is written (at most 0.8). A commit that runs beside the stores' sync (1.0) would
  leave a new leader to ask the stores how it ended. A client could ask a follower to vouch for the leader, which
  would halve a read between machines.

## A burst, traced again

One comparison had given a p99 of 39 for frames of 0.4 MB with a burst, and the row `burst` of `scripts/compare` gave 175. The first one's load was not recorded.
The main job with the same burst, in writes of 256 KiB, gives `5a6ff27` a p99 of 27 to 38, so we take it for that, and call it `plain-burst`.

`burst` writes as real programs do, in pieces of 4 to 30 KB. Its tail was a queue in each mount's log, and neither the disk nor the collector. Saves that overlap had their writes interleaved,
so each was staged 2.2 times, and a quarter of the commits of data crossed shards. On six busy cores, a mount finished about 50 saves a second of the 87 that were due.
[Taking turns](taking-turns.md) ended most of that.

Afterwards, on the large machine with leases, three runs. The parts are means:

| | `plain-burst` | `burst` |
|---|---|---|
| p99 | 24.4, 23.4, 24.6 | 45.3, 50.5, 54.8 |
| A save that meets no other on its mount | 7.8, 8.0, 8.2 | 8.3, 9.0, 8.9 |
| The same by rename | 11.9, 12.6, 12.5 | 14.3, 16.1, 15.6 |
| The slowest 2% | 26.4, 24.2, 26.0 | 50.0, 50.4, 55.4 |
| of that, open; writes; close; rename, in the last run | 8.6; 1.1; 5.4; 10.9 | 16.2; 13.6; 5.4; 20.3 |
| A commit of data as the mount sees it, p50 and p99, in the last run | 1.5, 3.3 | 1.6, 3.4 |
| Staging, likewise | 1.9, 3.8 | 2.0, 3.7 |

The servers have hardly any tail. Every one of the slowest saves met another on its own mount, and nine in ten were by rename.

**The target of a third of the better peer's p99 is missed.** In two rounds of `plain-burst`, MooseFS had 26.9 and 18.0, `5a6ff27` 37.8 and 27.3, and this code 33.5 and 24.3.
The longest saves were 35 and 21, 46 and 39, and 86 and 59; we do not know why ours were longer. In a third round the host was overloaded, and all took seconds.
The target is 6 to 9 ms, and a lone save by rename takes 12, of which its three commits and its staging are 6.4.

In 12 s of the main job, the p99 with snapshots was 24.8 and 23.1, and without them 22.7 and 20.4: ratios of 1.09 and 1.13. The host spoilt a third pair.
