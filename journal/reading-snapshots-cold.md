# Reading a snapshot cold

## The problem

A first task from a snapshot took as long as MooseFS's, though nothing in it can change. It made a call for nearly each
of its 150 directories, and one for each of its 260 files, all one after another.

**The roofline.** The task moves 4 MB, which is 3 ms. Its tree changes shards at two levels, so the metadata needs three round trips.
What cannot be avoided is the kernel's requests: 870 absent names, 410 names and 260 opens, each of which the task waits for.
At the 40 µs that a request took on the busy machine, that is 62 ms. A warm task has only the opens, 10 ms beside a local disk's 8 in all.

## What each change gained

A C program made the task's reads from inside the snapshot, without its save, on six cores of a busy machine. Times are in ms, as the range of three alternating runs.
The first three rows ran under a profiler, so compare only within each group.

| | Cold | The next snapshot | Warm |
|---|--:|--:|--:|
| Before | 829 to 944 | 386 to 521 | 45 to 62 |
| Subtrees and neighbours | 419 to 461 | 280 to 354 | 48 to 63 |
| Also pages at the open, kept listings and [polling](polling-the-device.md) | 255 to 341 | 107 to 265 | 25 to 55 |
| | | | |
| The same, without the profiler | 161 to 191 | 113 to 145 | 20 to 26 |
| Also a brief release | 149 to 154 | 114 to 118 | 17 to 22 |

The program also timed each kind of call, which separates the changes.

| Change | Its own gain |
|---|---|
| Subtrees | Cold opens and misses: 568 to 295 ms |
| Neighbours | Cold reads: 274 to 105 ms. About 28 of the 260 still wait for a store. |
| Pages at the open | 2,134 requests became 1,902. In the next snapshot, reads went from 47 to 2 ms. |
| Kept listings | A warm listing of 200 names: 1.4 to 0.3 ms |
| A brief release | Warm opens: 18 to 15 ms |

In the simulation, 120 files in 25 directories cost a reader who is 80 ms away seven round trips.

## The decisions

**Subtrees only fill the cache.** If the call fails or leaves something out, the ordinary read follows and meets the error.
So there is no second set of rules for errors, and the one way to a wrong answer is a listing that passes for whole and is not.
Four planted bugs, `subtree-*.patch`, cover that, the snapshot's position and the caller's rights.

**The client goes from shard to shard.** A shard could ask the others, but then one silent shard would hold up the reply.
Each reply's unused entries are shared among the shards that it points to, and those calls run in the background.

**The first fetch is small.** A supervisor who opens one frame must not cost 4,096 reads. A `stat` of a snapshot fetches no subtree at all, or `ls -l .snap` would fetch thousands.
A pin shows that a task follows, so [its first fetch is large](roofline-of-reads.md).

**The frozen state knows one snapshot.** The searches that were there load all of a shard's snapshots first, which for 20,000 would cost more than the walk.

**Neighbours are paid for by hits.** The old rule fetched ahead only in the order of a listing. But `10.tx` comes before `2.tx`, libraries lie two to a directory,
and a renderer opens textures in any order. Fetching every neighbour would multiply a scattered reader's load. So a miss only notes what it would have fetched,
and a read of one of those earns eight fetches. In tests, 200 files in random order wait for under 30 fetches, and 200 among 20,000 fetch under 50 in vain.

| Not built | Why |
|---|---|
| A separate cache for snapshots | The metadata cache already kept them without a term. |
| One call to a store for many small files | The fetches already run side by side, off the task's path. Half of a store's time for them is the index and the disk, which a batch does not spare. It would need its own hedging, proxies and permits. |
| No OPEN or RELEASE | The kernel can only drop them for a whole connection, and live files need them. |
| One kernel inode for a file that two snapshots share | It would keep the pages, but the two would have one inode number, and each name would still be looked up. |

**What is left.** A new snapshot fetches no data again, and its metadata in a few calls. But the kernel must learn each name anew, so its first task takes three quarters of a cold one.

## Wrong guesses

- That the audit of the fault test without leases was slow for its cold snapshots. With subtrees it still took 100 s. It names every file by a path from the live top.
- That a reply could end in the middle of a directory. The cache then gave a short page of a small directory, which is allowed, but which `TestRecoveries` (seeds 15 and 23) and other callers had never met. Listings now come whole or not at all.
- That a test of a paused listing would catch its planted bug. It had a name before the pause, so another rule marked the page as cut.
