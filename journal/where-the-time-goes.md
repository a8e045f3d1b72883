# Where the time goes

The main job on 10,000 real mounts, before and after a round of changes. A save of 4 MiB now takes **114 ms, and 380 at the 99th percentile, against a limit of 34**. [The last table](#the-last-table) is the present one.

## The questions

They were written down before any machine was borrowed. One machine holds about 300 real mounts, and has no links to fill.

1. How large can frames be at 350 a second, on the links and disks that are to be had, and do 125 mounts that save them fit one machine? Nine small machines can tell.
2. When 10,000 default mounts save such frames to 1,000 stores, among 20,000 snapshots, 30 new ones a second and pinned tasks, how far is a save from the hardware's limit, and what does it wait for?
3. What breaks first as the rate rises?
4. What does a launch on a pinned tree of 100,000 files cost, cold and after a publish, and do savers on other machines notice?

The first run collapsed in its burst, which left 3 answered and 4 open. The second asks whether [bearing with leaders](turmoil.md) ends that collapse and the one of 10,000 mounts that start together,
what fewer dials gain, and question 4 with listings that come through the stores. The later ones, on the same machines, added faults and overload. Their question was not written down first.

## The machines and the load

| | The target | Here |
|---|---|---|
| Mounts | 10,000, half of them 70 ms away | 10,000 real default mounts with TLS, all near. **125 shared each of 80 machines** of 4 cores. |
| Stores | 1,000 in 30 to 100 machines | 1,000 in 40 machines of 4 cores, **25 on one disk**, and nearly empty |
| Metas | | Five of 8 cores, with eight shards |
| Frames | 10 to 200 MB, 350 a second | **4 MiB** in one write, 350 a second. Half are new, and an old one is deleted; a quarter go by rename, and a quarter rewrite. |
| The burst | 3,500 a second | For 10 s, of **400 KiB** |
| Snapshots | 20,000, and 30 made and deleted a second | The same, and each is read on two mounts |
| Tasks | | 35 a second, pinned. Each misses 870 times, reads 260 files of 16 KiB, and saves one. |
| Links | 10 Gbit/s | **154 MiB/s** (46 to 347) with plain TCP, through tunnels that use the machines' own cores |

A round trip took about 4 ms on the idle farm, and a sync 0.3 ms. A disk wrote 324 MiB/s (185 to 470). The hosts took a fifth of the machines' time, and 60% of the worst one's.
Traffic is even over the 7,000 shots, since the checker needs small trees. Three more machines had mounts that only saved, as witnesses. **Each figure is from one run.**

Nine machines chose the frames' size: three machines of stores kept up with their share of 4 MiB, at 52% of their cores, and not with 10 MiB. There the median save took 6 s, and the clients sent 2.6 times the frames' bytes.

**The limit** counts only the network and the disks. A save needs a commit for its name and one for its close, each two round trips and a sync, and a round trip and a sync for its bytes. A quarter also need a commit for a rename.
That makes 23 ms. 4 MiB add 26 ms on the link, and 11 ms for the last MiB to be passed on and written. A snapshot is one commit. A cold task needs a commit for its pin, a round trip and 4 MiB for its reads, and a save.
All 350 frames a second fill 68% of the stores' links. The burst fills them for 6.7 s of its 10.

**How it was measured.** [`scripts/farm`](../scripts/farm) has the tools. A traced build notes each call of each mount, and each instant of an operation counts for the call that it waited for.
Every machine noted its counters once a second. Operations are timed from when they were due.

## The first table

This is `bfbaab19`. Times are in ms, unless they say otherwise.

| Phase | Limit | Half | 90% | 99% | The last | Up to the 90%, the mean wait was for |
|---|--:|--:|--:|--:|--:|---|
| 5,000 snapshots at once | 9 | 1,814 | 2,016 | 2,078 | 2,144 | the timeline 1,021; the path 640 |
| 350 saves a second of 16 KiB | 23 | 119 | 402 | 1,315 | 2,114 | the path 60; commits 40; stores 18; the mount itself 12 |
| **The main job:** a save | **60** | **1,599** | 4,272 | **7,830** | 237 s, in the burst | **dialling stores 620**; a slow meta 378; writes 368; commits 120; the path 95; itself 65 |
| a snapshot | 9 | 383 | 1,576 | 3,456 | 5,151 | the timeline 255; the path 130 |
| a task | 62 | 2,944 | 7,748 | 70 s | 242 s, in the burst | a slow meta 813; dialling 806; reads 454; itself 224 |
| The burst | 10 s in all | 51 s | 214 s | 233 s | 288 s | **a leader.** The farm never recovered. |
| 10,000 mounts start at once | | none in 130 s | | | | A leader, likewise. For the rest, they were started over a minute. |

| In the main job, % of the time | Computing | Sending | Waiting for the disk | Taken by the host | Idle | MiB/s in, out | Disk busy |
|---|--:|--:|--:|--:|--:|--:|--:|
| Metas | 24 | 12 | 1 | 23 | 40 | 3, 5 | 23 |
| Stores | 33 | 27 | 2 | 17 | 22 | 151, 79 | 28 |
| Clients | 25 | 11 | | 17 | 47 | 6, 43 | |

Computing is the time of realmfs and of the load, with their system calls. Sending is the rest of the busy time, nearly all of it the tunnels'.

**Why the last were last.** They waited for others, and no client machine stood out.

- Of the slowest 1% of small saves, 88 of 97 fell into one second, in which a meta on a crowded host handed its shards over.
- In the main job the stores' machines were the queue. A save dialled ten stores, so they made 4,900 handshakes a second, and 18.6 writes were sent where 12 would do.
- The burst put a second of queue in front of the metas. Leaders were taken for lost or slow, and each change brought all clients to the next one: [770 changes in five minutes](turmoil.md).
  The mounts were then killed, so the last row's times are lower bounds, and the launch that was to follow shows nothing.

**What follows.** The machines mostly waited, so coordination comes first: keep leaders under overload, keep a mount to few stores, and make fewer round trips for a path.
The stores' routine reviews alone were 6,900 calls a second on an empty cluster, each with a round of Raft.

The checker found no wrong answer in 328,000 calls, and 37,511 waits of over 5 s.

## The last table

The later runs had **much better machines,** so only part of the gain is the code's. A round trip took 2 ms, a link carried 290 MiB/s, a disk wrote 373, and the hosts took 4 to 9% of the time. The limits are counted as before.

This is `af1bc202`, with [few groups for a light writer](spreading-a-frame.md), [leaders that stay](turmoil.md), and the map's changes worked out once. The two launches are from the second run, on `58a5712e` with early versions of the first two.
Their tree had 100,000 more files, of which a task opened 260.

| Phase | Limit | Half | 90% | 99% | The last | Up to the 90%, the mean wait was for |
|---|--:|--:|--:|--:|--:|---|
| 5,000 snapshots at once | 4 | 1,156 | 1,257 | 1,337 | 1,427 | the timeline 946; the path and the listing 181. Others' saves waited up to 1.3 s. |
| 350 saves a second of 16 KiB | 12 | 31 | 64 | 129 | 215 | commits 11; the path 11; itself 4; stores 4 |
| **The main job:** a save | **34** | **114** | 209 | **380** | 1,046 | **stores 67**; the machine itself 20, of which the load's own 8; the path 17; commits 10 |
| a snapshot | 4 | 53 | 124 | 257 | 505 | the path and the listing 28; the timeline 23; itself 5 |
| a task | 32 | 517 | 823 | 5,859 | 10,166 | reads 158; itself 135; paths 77; its pin 34; listings 33 |
| 10 MiB in writes of 32 KiB, beside it | 55 | 147 | 229 | 355 | 355 | stores 111; itself 17; metas 13 |
| The main job, with the timeline's leader paused and 25 stores cut off | 34 | 104 | 215 | 808 | 1,691 | the same |
| The burst, all done after 13.4 s | 10 s | 575 | 3,198 | 6,767 | 10,624 | the path 525; commits 196; stores 21 |
| 7,000 saves a second of 16 KiB, done after 23 s | 10 s | 6.7 s | 12.5 s | 17 s | 21 s | the path 4.2 s; commits 0.8 s |
| 14,000, done after 63 s | 10 s | 31 s | 49 s | 59 s | 62 s | the path 26 s, nearly all in `Stat` |
| **10,000 tasks at once** | 3.5 s | **34 s** | 42 s | 89 s | 128 s | **the machine itself 25 s**; listings 5.1 s; reads 0.9 s; metas 1.4 s |
| Again, after one file was published | 0.1 s | 27 s | 33 s | 38 s | over 121 s | itself 19 s; listings 4.2 s; metas 2.3 s |

The first launch's limit is 40 GiB over the stores' links. The second needs no data. With 125 mounts to 4 cores, both were bound by the clients: a task cost a second of a core, which makes 31 s.

| % of the time | | Computing | Sending | Waiting for the disk | Taken by the host | Idle | MiB/s in, out | Disk busy |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| The main job | Metas | 20 | 15 | 1 | 9 | 54 | 3, 3 | 25 |
| | Stores | 20 | 21 | 2 | 5 | 52 | 111, 86 | 17 |
| | Clients | 16 | 6 | | 4 | 74 | 6, 19 | |
| The burst | Metas | 45 | 17 | 1 | 10 | 28 | 6, 7 | 20 |
| | Stores | 21 | 20 | 2 | 3 | 54 | 94, 73 | 17 |
| | Clients | 29 | 5 | | 4 | 62 | 6, 17 | |
| The launch, up to the 90% | Metas | 20 | 15 | 1 | 5 | 59 | 3, 4 | 18 |
| | Stores | 22 | 19 | 3 | 7 | 48 | 5, 25 | 13 |
| | Clients | 59 | 18 | | 5 | 19 | 11, 1 | 1 |

**Why the last were last**

| The slowest 1% of | Why | How it is known |
|---|---|---|
| Saves | Slower machines, and waiting for stores | Half were on three of the 80 client machines, whose hosts took 19 to 46% of their time. They waited 236 ms for stores, and 83 for their own machine. |
| Tasks | Waiting for one machine | The longest call of all 22 went to the same machine of stores. Its host took 30%, and its round trips 34 ms. A task keeps to its proxy, and reads one file at a time. |
| Saves during the faults | The fault | 116 of 124 fell due in the two seconds after the leader was paused. |
| The burst | Waiting for one meta | The longest call of all 352 went to it. Its host took 34% of its time, and the others' 1 to 10%. |
| The overload | More work for one shard | `Stat` at the meta that leads the root's shard took 47 of their 59 s. |
| The launches | A slower machine | All 100 of the first, and 95 of the second, were on one, whose host took half its time in other phases. Without it the launches ended after 52 and 38 s. |

**Others' saves during the launches.** Their p99 went from 82 ms to 343, and to 1,431 after the publish. The longest took 1.1 and 2.1 s. In [earlier runs](many-machines.md), with a small tree, the p99 was 7 s.

**The checker,** with its limits as they are, found no wrong answer, no failed call and no fenced mount in the last run's 1,169,000 calls and 24,000 snapshots. **The run did not pass,** for waits of over 5 s:
53 while the mounts started, 1 in the main job, 403 in the burst, none during the faults, 25,655 in the overload, and 126 in the last readings.
The second run had 247, all in readings of snapshots. It was stopped before 242 clients had finished, and 34 frames of the slow machine were read before their tasks had saved them.

## What each change gained

| Change | Before | After |
|---|---|---|
| Few groups for a light writer | 10 dials a save, and 620 ms for them | Under 0.3, and under 0.3 ms. The counts do not depend on the machines. |
| The map's changes are worked out once | One group that moved held up heartbeats for 1,219 ms, and every shard's commits for 1.5 s. That was the main job's p99 of 1,448 ms. | Two moved, and the longest heartbeat took 33 ms. |
| Leaders that stay | [No recovery](turmoil.md) | 63 s for 140,000 saves |
| Routine reviews are bounded | 6,900 calls a second | Under 1, in the main job's minute |
| Listings through the stores | Not run: 110 GB from the metas, by reasoning | 20 MiB/s from all the metas, with their other work |
| No ordinary renewal after a rest | The burst's p99 was 1,126 ms, with 24,000 renewals a second. | **6,767 ms, with 33,000.** Asking a majority of five takes three calls. A slow meta had its part too, and each is one run. |

## What stands in the way

- **A save is 3.4 times its limit, and 60% of it is the stores'.** A write of 1 MiB takes a store 33 ms where the link and the disk need 6, with the machine at 41%. A member that is passed the bytes needs 13 ms for them,
  and the call that passes them takes 37. The difference is probably a queue in the tunnels. That was not traced, and a real network card would settle it.
- **The metas manage about 4,000 to 5,000 saves a second.** A save makes 13 calls to them, half for its path. At 350 a second they exchange 23,000 messages of Raft for 1,000 commits.
  In an overload, renewals come too late, and mounts then ask for the top directories one by one, at a single shard. That last step is by inference.
- **Tasks read one file at a time through one proxy.** They should leave a proxy that is far slower than its fellows.
- **A task in a large tree makes 390 calls for listings,** one after another, and makes them all again after a publish. The stores then get 131,000 a second. Since these runs, a mount makes those that repeat [side by side](listing-blobs.md#after-a-publish).
- **A launch needs more client machines** to show the servers' limit. Nothing ran at 70 ms, with frames of 10 MB or more, or on full stores.

## What went wrong in measuring

- A rested client woke up to 28 ms late, since Linux lengthens a wait by a thousandth. That counted as its save's time, and is mended. The figures of rested mounts in earlier entries have that error.
- The first run on 128 machines never started its mounts, through a mistake in a script, and nobody looked for seven minutes.
- One run started the mounts together with the servers, by mistake. It found [a bug](bug-farm-that-starts-with-its-metas-drowns-them.md), and nothing else.
- The first table's calls that stores made to each other were taken for repair. They were proxies' reads.
- The runs cost 565 core-hours.
