# Where the time goes

The main job on 10,000 real mounts, before and after a round of changes. A save of 4 MiB now takes **200 ms, and 970 at the 99th percentile, against a limit of 61**. On machines whose links were twice as fast it took 114 and 380, against 34.
**A launch with half of the mounts 70 ms away takes 150 s, where 30 are wanted.** [The last table](#the-last-table) is the present one.

## The questions

They were written down before any machine was borrowed. One machine holds about 300 real mounts, and has no links to fill.

1. How large can frames be at 350 a second, on the links and disks that are to be had, and do 125 mounts that save them fit one machine? Nine small machines can tell.
2. When 10,000 default mounts save such frames to 1,000 stores, among 20,000 snapshots, 30 new ones a second and pinned tasks, how far is a save from the hardware's limit, and what does it wait for?
3. What breaks first as the rate rises?
4. What does a launch on a pinned tree of 100,000 files cost, cold and after a publish, and do savers on other machines notice?

The first run collapsed in its burst, which left 3 answered and 4 open. The second asks whether [bearing with leaders](turmoil.md) ends that collapse and the one of 10,000 mounts that start together,
what fewer dials gain, and question 4 with listings that come through the stores. The later ones, on the same machines, added faults and overload. Their question was not written down first.

Three more were written down before the last runs. The first two need 10,000 rested mounts, and the third a link with delay and more cores than one machine has.

5. Did the burst's p99 go from 1.1 s to 6.8 s because of how a rested mount renews, or because of one slow host? Four ways to renew take turns in one run, three times each. And why is there so much `Stat` in an overload?
6. Written down after that run: it found 22,000 goroutines at a mutex inside one shard's lock. Does an overload end sooner without that mutex? Both locks take turns in one run, three times each.
7. With half of the mounts 70 ms away, does a launch on a pinned tree of 100,000 files end within 30 s, and do savers notice, also when a leader is paused and a rack is lost?
   Do the three failures that appear only at scale stay away: a paused client at a snapshot, a storm of clones, and the trimming of many snapshots?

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

## The second table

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
| No ordinary renewal after a rest | The burst's p99 was 1,126 ms, with 24,000 renewals a second. | 6,767 ms, with 33,000, in one run with a slow meta. [Taken in turns, the two do not differ.](#four-ways-to-renew) |

## Four ways to renew

**The burst's p99 was the slow host's, and not the renewal's.** A save's path crosses three shards, whose leaders are three metas. Those are a majority of five already.
So a renewal is three calls, whether it asks a majority or each leader. The traces of 30 mounts on one machine show that. Only a short cut that comes late costs more, since the ordinary renewal then follows it.

On 10,000 mounts, 400 stores and five metas, a trial build changed its way by the clock. Each burst had 3,500 saves of 16 KiB a second, for 10 s. The order was ABCD, BDAC, DCBA.

| | Median, ms | p99, ms | Renewals a second |
|---|--:|--:|--:|
| A. The short cut after a rest too, which is kept | 182, 266, 226 | 1,611, 2,211, 2,710 | 23,000 to 26,000 |
| B. An ordinary renewal after a rest, as before | 249, 313, 351 | 1,494, 1,817, 3,018 | 24,000 to 25,000 |
| C. No short cut | 325, 335, 553 | 1,855, 2,333, 2,510 | 21,000 |
| D. A short cut that waits for 0.5 s | 215, 226, 160 | 1,650, 1,962, 3,523 | 24,000 to 25,000 |

In 11 of the 12 bursts, the commonest peer of the slowest 1% was the same meta, mostly for over three quarters of them. Its host took a third of its time, and its core was a fifth slower than the next.
The p99 rose from burst to burst whatever the way, and so did the metas' writes to disk, from 17 to 28 MiB/s. That drift was not explained. Nothing was changed.

**The `Stat` of an overload follows a change of leader,** and not a late renewal. A new leader knows no leases, so every mount drops what it has of that shard, and each of its saves asks for the top directory again.
Those wait in one inode's line, which held 10,341 at once and passed 1,500 to 5,200 a second. [turmoil.md](turmoil.md#a-second-overload) has the runs, and a lock that did not help.

## The last table

These machines were **much slower** than the second table's. A round trip took 2.8 ms and a sync 2.0. A link carried 141 MiB/s (68 to 341), and a disk wrote 283. The hosts took 15% of the time, and 60% of the worst one's.
The limits are counted as before. Each row is from one run of the finished level 4, but for the overloads. Those ran on trial builds of `0143481b`, with 300 and 400 stores.

The launches had 10,080 mounts on 160 machines, **63 to 4 cores**. Half were 70 ms away, behind eight cold site caches. Forty more mounts on two machines saved 70 frames of 16 KiB a second.

| Phase | Limit | Half | 90% | 99% | The last | Up to the 90%, the mean wait was for |
|---|--:|--:|--:|--:|--:|---|
| 5,000 snapshots at once, the worst of four | 8 | 1,607 | 2,666 | 2,810 | 3,212 | the timeline 1,019; the path and the listing 497. The best took 1.9 s. Saves waited up to 2.7 s. |
| 350 saves a second of 16 KiB | 22 | 51 | 113 | 284 | 1,208 | commits 19; the path 14; stores 11; itself 8 |
| **The main job:** a save | **61** | **200** | 412 | **970** | 5,582 | **stores 129**; the machine itself 42, of which the load's own 19; commits 18; the path 15 |
| a snapshot | 8 | 85 | 163 | 340 | 1,161 | the timeline 43; the path and the listing 35; itself 8 |
| a task | 61 | 960 | 2,663 | 6,663 | 10,838 | reads 409; itself 301; paths 98; listings 41; its pin 37 |
| The main job, with the timeline's leader paused and 25 stores cut off | 61 | 192 | 455 | 1,193 | 3,620 | the same |
| The burst, all done after 12.3 s | 10 s | 562 | 1,360 | 2,367 | 6,609 | the path 231; commits 187; stores 121 |
| 7,000 saves a second of 16 KiB, the best of three, done after 27 s | 10 s | 7.7 s | 17 s | 21 s | 25 s | the path 4.9 s; commits 1.2 s. The others were done after 29 and 41 s. |
| The same on other machines, with more overloads behind it | 10 s | 21 s | 83 s | 224 s | 252 s | the path 24 s, of which `Stat` 19 |
| **A cold launch:** at home | 3.6 s | **85 s** | 97 s | 119 s | 143 s | **reads 64 s**; dialling 5.8; listings 5.5; paths 3.2; itself 2.5 |
| 70 ms away | 46 s | **114 s** | 122 s | 144 s | **150 s** | **the caches 74 s**; itself 20; paths 14 |
| After a publish, 50 s later: at home | 0.1 s | 46 s | 66 s | 104 s | 174 s | mostly the cold task |
| 70 ms away | 1 s | 108 s | 129 s | 179 s | 211 s | likewise |
| After another, with a paused leader and 25 stores cut off: at home | 0.1 s | 21 s | 42 s | 64 s | 158 s | paths 9.1 s; listings 5.5; itself 3.2 |
| 70 ms away | 1 s | 116 s | 154 s | 159 s | 163 s | paths 35 s; itself 33; the caches 17; listings from the metas 8.9 |

The cold limits are 20 GiB over the stores' links, and the 51 GiB that the caches sent over theirs. The later ones are rough counts of round trips.
**The later launches are not clean.** No mount had ended its cold task when the second fell due, and each runs one at a time. From its own start, the second task took 9.6 s at home and 44 s away at the median, and up to 129 s. The third took 18 and 53 s.
The build asks ahead for listings after a publish. What that gains cannot be told from this run.

| % of the time | | Computing | Sending | Waiting for the disk | Taken by the host | Idle | MiB/s in, out | Disk busy |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| The main job | Metas | 22 | 15 | 3 | 15 | 45 | 3, 3 | 48 |
| | Stores | 24 | 21 | 2 | 15 | 37 | 113, 84 | 24 |
| | Clients | 23 | 8 | 4 | 15 | 49 | 7, 21 | |
| The burst | Metas | 48 | 18 | 2 | 7 | 25 | 6, 7 | 39 |
| | Stores | 24 | 21 | 5 | 18 | 33 | 106, 65 | 33 |
| | Clients | 30 | 7 | | 13 | 49 | 0, 22 | |
| The cold launch, for 97 s | Metas | 13 | 13 | 2 | 11 | 61 | 2, 2 | 26 |
| | Stores | 24 | 11 | 2 | 16 | 48 | 2, 7 | 18 |
| | Caches | 13 | 17 | | 17 | 54 | 1, 54 | |
| | Clients at home | 31 | 7 | 39 | 17 | 6 | 3, 0 | |
| | Clients away | 37 | 12 | 34 | 11 | 6 | 5, 0 | |

A client's wait for a read through its mount counts as one for the disk.

**Why the last were last**

| The slowest 1% of | Why | How it is known |
|---|---|---|
| Saves | Slower machines, and waiting for stores | 94 of 210 were on two of the 80 client machines. They waited 988 ms for stores, and 336 for their own machine. |
| Tasks in the main job | Waiting for one machine of stores | The longest call of 15 of the 22 went to it. Its stores were behind, and fetching copies. |
| The burst | Waiting for one meta | The longest call of 170 of the 352 went to it. It was the busiest, at 75%. |
| Cold tasks at home | [One replica group](bug-launch-reads-its-files-from-one-group.md), and a slower machine | The longest call of 49 of the 51 went to three machines of stores, and 24 were on one client machine. |
| Cold tasks away | Slower machines, and listings from the metas | 50 of the 51 were on three machines. They waited 41 s for those, and 22 s for subtrees from a meta. |
| Others' saves, cold | The launch's first seconds | All of the slowest fell due in four seconds, and 34 of 36 waited for the timeline's leader. It had a round trip of 450 ms, and handed its groups over. |
| Others' saves, later | A crowded meta, and then the fault | 35 of 36 fell due in the three seconds before another meta handed over. The longest after that fell due in the six seconds from the pause. |

**Others' saves during the launches.** Their p99 went from 142 ms to 2,254, then 1,306, and 7,448 with the faults. The longest took 4.3, 5.4 and 9.2 s. None failed.

**The three failures that appear only at scale** ran on 4,000 mounts, all near, among the 20,000 snapshots. They saved 350 times a second, and a third of those saves patched a file.

| | What was done | What happened |
|---|---|---|
| A snapshot must reach every client | Four snapshots of the whole farm, while every mount held unconfirmed writes | They took 93 ms at the median and at most 495. Every mount had its context within 0.8 s. |
| A paused one must not stall it | Ten more, while 40 mounts were stopped for 41 s | They took at most 162 ms. All 40 were fenced and no other, and no write was on the wrong side. |
| Clones must not stall writes | Those snapshots caused 55,000 clones, which is far from millions. | The p99 save was 199 ms before. It was 990 and 500 in the two phases, and 847 in the seconds after the later snapshots. |
| Trimming must stay cheap | 200 snapshots a second for 20 s, each deleted 10 s later | The p99 save was 256 ms, and 152 afterwards. The backlog was 11,000 to 13,000 at three looks, and 0 some minutes later. |

**The checker,** with its limits as they are and no record of the servers' faults, **passed none of the three runs.** It found no wrong answer and no healthy mount that was fenced.

| Run | Calls by writers | Waits of over 5 s |
|---|--:|---|
| The main job | 348,000, and 22,670 snapshots | 11 readings of snapshots, 2 closes in the burst, and 26 last readings of trees. The longest took 12.6 s. |
| The three failures | 224,000, and 8,006 snapshots | One reading of a snapshot, of 5.1 s |
| The launches | 30,000, and 47,000 by the others | 11 of the others' calls, as the third launch and its faults began, and 89 last readings |

The launches outlasted their plan, so 1,495 frames were found missing. By the logs, which have whole seconds, none of them was looked for after its task had ended.

## What stands in the way

- **A cold launch at home waits for three stores.** One client published the job's small files, which so lie [in one group](bug-launch-reads-its-files-from-one-group.md).
- **A distant mount fetches every directory whole.** That is 10 MiB for each task with its files, so eight caches need 46 s at their links' full speed. They reached 38% of that, and mounts gave a cache up 17,000 times.
  Such a site needs many more caches, or mounts that look names up one by one when their cache is near.
- **A launch crowds one meta at a time.** Its round trip to its peers then takes 0.4 to 0.7 s, others' saves wait for it, and it hands its groups over. Where that queue forms was not traced.
- **A save is 3.3 times its limit, and 60% of it is the stores',** on slow machines as on fast ones. A queue in the tunnels is the suspect. That was not traced, and a real network card would settle it.
- **The metas manage 3,000 to 5,000 saves a second,** by their machines. A save and the removal of an old frame make 13 calls to them, most for their paths. Beyond that leaders change, and [each change costs every mount its leases](turmoil.md#a-second-overload).
- **Tasks read one file at a time through one proxy.** They should leave a proxy that is far slower than its fellows.
- **A task costs its mount's machine a second of a core,** so even 63 mounts to 4 cores need 16 s. Nothing ran with frames of 10 MB or more, or on full stores.

## What went wrong in measuring

- A rested client woke up to 28 ms late, since Linux lengthens a wait by a thousandth. That counted as its save's time, and is mended. The figures of rested mounts in earlier entries have that error.
- The first run on 128 machines never started its mounts, through a mistake in a script, and nobody looked for seven minutes.
- One run started the mounts together with the servers, by mistake. It found [a bug](bug-farm-that-starts-with-its-metas-drowns-them.md), and nothing else.
- The first table's calls that stores made to each other were taken for repair. They were proxies' reads.
- Overloads that came 30 s apart ran into each other, so they compare nothing. In that run the checker also reported ten last readings of live trees as wrong: nine of the farm's 1,000, and one of the witnesses' two.
  The load starts those at a fixed time and does not wait for other clients' writers, while the judge takes each for one instant. A second reader (a model) went through the checker's reports:
  - The farm's readings began over 50 s, from about 12:51:58. All nine began by 12:52:00.9, and writers' calls that had waited for minutes were ending until at least 12:52:01.9. The witnesses' reading began at 12:51:55.
  - **Two are explained.** They were no prefix of a client's calls. Each lacks a truncation in `shot0`, which is read first, and has later changes in directories that are read later. The truncation ended 1.7 s and 1.0 s after the reading had begun.
  - **Eight are neither explained nor shown to be wrong.** They got ENOENT on opening a name that they had just listed. Three names ended in `.new`, which a writer renames, and five were frames, which it unlinks in turn. So a late writer would cause just that.
    In one of those trees another writer's rename did overlap the reading, and in three more, writers were behind until 3 to 6 s before it. But no call on any of the eight names is known from those seconds.
    The clients' records were not fetched, and a report lists only waits of over 5 s, ten of each kind for a tree. A wrong answer that needs an overload would fall in the same seconds.
  - In the next run, whose overloads did not run into each other, all 1,000 readings were right.
- The first launch at 70 ms began before its job was published, and was thrown away. The load makes a directory for each 20 tasks, one after another, and those 1,512 went at **11 to 20 a second** on an idle cluster with 20,000 snapshots. That is not explained.
- The launches were planned 50 s apart, which assumed the answer.
- The runs of the first two tables cost 565 core-hours, and the later ones 545.
