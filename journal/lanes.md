# Lanes for operations across shards

On separate machines, the torture load's removal of a tree took up to 6.1 s, where the judge allows 5. The median `unlink` took 108 ms.

## The cause

We suspected recalls of read leases, and the metas' CPU. So we timed every commit of the six mounts, with probes that were not kept.

A local `unlink` waited 47 ms in its mount's log, and its commit then took 8 ms. The log was busy 97% of the time. Half of that went to commits across shards,
which were a sixth of all commits and took 30 to 40 ms each. While one of those was in flight, the mount could send no other commit, because the servers kept one
number, one answer and one undecided attempt for each session. The profile of a meta node was flat.

P2 does not ask for that. An operation whose caller still waits is concurrent with all that other threads do.

## What we tried

A session now has four **lanes**. The shards and the timeline keep a number, an answer and an attempt for each, and a shard keeps the last local commit apart from them.
Writes that have returned are still never overtaken.

All runs are `realmfs torture load` for 150 s, without faults, on the same 11 machines: three metas with 2 cores, five stores, and six mounts on three machines, with TLS.

| | Median `unlink`, ms | Removing a tree: mean, s | Longest, s |
|---|--:|--:|--:|
| Before (`34e1abb`), three runs | 69, 90, 64 | 3.0, 3.5, 3.1 | 4.6, **5.3**, **5.3** |
| With inline objects alone | 92 | 3.1 | **5.02** |
| One lane beside the local commits | 35 | 3.1 | 4.7 |
| Four lanes, two runs | 34, 37 | 2.3, 2.7 | 3.5, 4.3 |
| Writes across shards take a lane too (`9822c63`) | 26 | 1.9 | 2.6 |
| The same for 360 s | 25 | 1.9 | 3.1 |

The last three rows also have other work of the same day. The last two were built a few unrelated commits before `9822c63` was rebased.

One lane was our first guess, and did nothing for the tree. Its removal is mostly `rmdir`s and unlinks of files that have moved, which all cross, and those now queued for the one lane.

At first, writes across shards still waited until nothing else was in flight. They carry the list of requests for leases that the session stands by, and we feared that an
older list would replace a newer one. The shard now keeps only what both lists allow, so their order does not matter.

Two answers about one inode can now arrive in either order. So a client does not cache the records in an answer if a commit across shards was answered while it waited.

## The check

The last run was judged, with delays. At `--skew 10ms` the judge found 12 violations of order, each between the same two machines. We then measured the clocks, and those two were 22 ms apart.
With the measured offsets taken out of the records, it found none at 10 ms or at 3 ms, in 248,111 calls by writers and 7,429 snapshots. `fsck` was clean.
The run that first failed also had faults, and this one had none. [The figures](results/removing-trees.txt) are kept.

A commit across shards still takes five to six times as long as a local one. It is a chain of lookups, a prepare, a decision, each shard's copy of that, and the wait for those copies.
