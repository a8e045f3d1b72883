# A job launch

[Read leases](read-leases.md) made a node's second task cheap. This is about what was left when we measured
[a render task](past-measurements.md#a-render-task) on one mount and on 4,000.

## The first task

With leases alone, a first task made 593 calls and took 3.4 s with the servers 2 ms away. Of those calls, 305 read metadata and 260 read data, one after another.

**Listings come with the first read.** The task passes about 150 directories, and most hold one name or a few. A first lookup or stat in a directory now brings its
whole listing, if that has at most 32 names and can be leased. It also brings the listings below, for as long as each directory has one entry. The 305 calls became 57.

| Option | Why not |
|---|---|
| The client asks for a page at its first miss | A save into a quiet, large directory would pay a round trip for a page that does not have its name. |
| The leader sends a whole subtree, breadth first | Each listing needs a lease. The client would hold leases on shots that it never enters, and saves there would have to recall them. |

Neither was built. On the main job the calls and the CPU did not change: 3,782 lookups against 3,855, and 8.4 s of the metas' CPU against 8.2.

**Small files are read ahead.** When a client reads two files of a directory in the order of its listing, it fetches the next 4, and then up to 32. Only files of up to
128 KiB count. A scattered reader fetches nothing more. Together the two changes, and a cheaper FUSE request, took the task to 1.15 s.

## A republished directory

After a change, a directory got no lease for a second. A reader of 200 files then asked twice for each: five publishes cost it 7,584 calls on loopback.
Now a session that has been refused four times gets the lease at once, unless the directory has had more than eight changes in a row. The same test
took 155 calls, 2 ms away. A shot that is being rendered passes eight changes at once, so its saves still have no holders to wait for.

The reader still fetches the whole page again. To send only what changed, the leader would need the page's earlier state. We did not build that.

## Listing the same page for 4,000 clients

Listings took 39% of a leader's profile while all clients listed 200 frames, and two thirds of that went into reading the object maps.
We had meant to keep whole pages until their recall. It is simpler to keep each map under its inode's revision, which needs no lease and cannot go stale.
Only two callers now fill one directory's pages at a time. The saves' stall at the end of a launch, with a p99 of 2 s for an open, was gone in the last run.

## Gathering is gone

Followers used to pass reads on to a crowded leader in batches. In the first run they passed on 1,800 of 44,000 reads a second, and in the second about 90.
The load that remains is renewals and polls, which were never gathered. Commit `3e8e8a7` deleted it.

## The stores' collapse

In the third run all the job's files lay in one group, whose three stores were at 100% for 80 s. The other 29 served 20 reads a second each.
We read the following from the code and the counts of calls, and changed all three things at once.

- A leader said that it was crowded only when 256 readers waited for one inode. It seems that none did, so all clients began at the group and not at their proxies.
  A leader now also says so when a directory's lease gains 32 holders in a second.
- A proxy's fetch ended when its first reader gave up, after 0.5 s. The slow group therefore never got a copy through. The fetch now outlives its caller.
- A client that had given up asked all three members. It now waits 0.5 s for each while data is hot.

## Four runs

All had [the same kinds of machine](past-runs-at-scale.md#a-job-on-4000-mounts). The first two shared one set and the last two another, on which an idle save took 25 to 30 ms and not 15.
Times are in seconds. The saves are those of 20 other mounts, in the launch's first 25 s.

| Code | First task: median, slowest | Second task | p99 save: usual, meanwhile | Busiest meta, store | Republish, 400 paused | Readings over 5 s |
|---|--:|--:|--:|--:|--:|--:|
| Leases and proxies (`3313ca2`) | 40, 62 | 18, 43 | 0.085, 0.66 | 76%, 59% | 0.56 | 0 |
| With listings, read-ahead and cheaper FUSE requests | 28, 54 | 13, 26 | 0.044, 1.6 | 71%, 61% | 0.54 | 12 |
| `66a034b` | 85, 114 | 43, 69 | 0.074, 0.47; then 10.8 | 54%, 100% | 0.84 | 10 |
| With the changes for the stores | 43, 60 | 23, 33 | 0.058, 4.1 | 65%, 48% | 0.61 | 6 |

In the third run 225 checks of a saved frame failed. Its tasks outlasted the plan, so frames were checked while tasks still ran. We did not trace each one.
The history checker found no wrong answer in any run.

## What is left

- **The first seconds of a launch.** All clients ask one leader for the same directories, 7,700 times a second, and saves on that machine wait for seconds. The process used
  only 2.6 of its 8 cores, so we suspect the machine's network, as in [earlier launches](the-whole-farm.md). The queue later proved to be [in the process](fixed/bug-launch-stalls-saves.md).
- **Renewals.** A busy client renews twice a second with each shard that it uses. That is 9,000 calls a second for each such shard, and it doubles or triples the others' p99.
- **FUSE.** A second task is 8,300 requests, of which 7,400 are lookups. They bound both the single task and the crowded machines.
- **The fault test on separate machines** was not repeated. Its load ran for 150 s without faults, from four mounts on two machines, against servers on a third.
  The judge found no violation, and the slowest of 5,899 readings of a snapshot took 1.2 s, for 299 names.

## Wrong guesses

- That the leader's cost would be the listing itself. It was the object maps that come with it.
- That our changes had slowed the main job by a third. In those runs the newer code always went first. With the order rotated, the difference went away.
- That a faster leader could only help. It seems to have silenced the one signal that sent clients to their proxies.
