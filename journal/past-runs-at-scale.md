# Past runs at scale

These came before [the runs with 10,000 mounts](many-machines.md). What broke on the way is in [the-whole-farm.md](the-whole-farm.md).

## The farm

4,000 client processes, 200 of them FUSE mounts, 600 stores and over 2,000 live snapshots, with TLS, for 10 min 47 s, at
commit 87803fc. Three snapshots a second were made, read elsewhere and deleted, and 500 assets a second read, except in the
phases that have snapshots or reads of their own. Each figure is from one run.

| | Target | Measured | |
|---|---|---|---|
| p99 save at 70 and at 700 a second | under 1 s | 41 and 40 ms; the longest 0.3 and 0.9 s | met |
| The same, against 40 clients and 6 stores on the same machines | at most 1.5 times | 21 and 23 ms there: 2.0 and 1.7 times | **missed** |
| A snapshot while all 4,000 hold dirty data | p99 under 100 ms | the slowest of 20 took 51 ms | met |
| Each client has the context | within 1 s | the last of 80,000 after 0.70 s | met |
| p99 save in the next second | at most 1.5 times | 59.2 ms against 39.5: 1.50 times | at the limit |
| With 1 client paused, and with 400 | no slower; all fenced | slowest snapshot 29 and 25 ms; saves 50 and 52 ms; all fenced after 31 to 33 s | met |
| 2,000 snapshots at one instant | within 2 s | 0.25 s | met |
| All open the same 8 assets at once | no timeouts | p99 1.5 s for all eight; none failed | met |
| | nothing saturated | p99 save stayed at 41 ms, and no machine passed 45% | met here, but [not with one-core stores](#on-553-small-machines) |
| The leader of the timeline and of a shard is cut off for 20 s | no save over 5 s | longest 1.9 s | met |
| All clients' 51,000 connections are reset | | longest 0.7 s | met |
| All clients are cut off for 2 s | | longest 3.7 s | met |
| A machine with 100 stores is lost | | longest 0.5 s; three copies again after 78 s, 60 of them waiting | met |
| Healthy clients fenced | none | none | met |
| The history checker | no violation | none in 1.5 million calls and 7,424 readings of a snapshot of one tree | met |

The ratio is missed in part because of the mounts. One that saves seldom must have its path confirmed again: their median
was 30 and 27 ms, and the library's 16. But the library's p99 alone, 33 and 35 ms, is about 1.5 times already.

**Idle**, a client or a mount has 26 MiB resident, and uses 0.05% or 0.15% of a core. A store had 25 MiB and 0.25% when new,
in an earlier run. A minute after [the heaviest load](#the-limits) it had 42 MiB and 0.3 to 0.6%, which **misses** 30 MiB and 0.5%.
At 700 saves a second a client has about 11 connections, and a store 50.

**On one machine** of 32 cores, busy with other work, 300 stores and 300 clients passed the default phases in an earlier run.
More were not tried there.

**Four shards were added** in 4.9 s, while 4,000 clients saved 700 frames a second. The p99 was 35 ms over those 20 s, and
47 ms for a new tree made afterwards, with no violation. New directories go to them: on another cluster that had grown from
four shards to eight, each held 956 to 1,033 of a new farm's 7,815 inodes.

## A crowd on one machine

    scripts/crowd DIR pinned --count 20000      # sessions of the library, on one render credential
    MOUNTS=300 scripts/crowd DIR pinned         # real mounts; the other modes are leases and vm

All nodes begin [a render task](past-measurements.md) at one instant, while two other mounts play the main job. Every answer is checked, and a lost session is a failure.
On any other cluster, use `realmfs bench --scenario crowd --metas ...` with a `--machine 'ssh HOST'` for each client machine. For real mounts on many machines, with the
history checker and no remote shell, give `realmfs farm load` a phase with `task=true,pin=true`.

These ran on a quiet virtual machine of 32 cores, once each unless a range is given. Before a launch, the savers' p99 was 25 to 52 ms, and 65 ms beside 20,000 idle sessions.
[The journal](the-crowd.md) has the commits, and the questions that are left for many machines.

| Crowd | Cores | Last task | Target | Others' p99 save; the target is 1.5 times |
|---|---|--:|--:|--:|
| 300 mounts, pinned | shared | 7.7 s | 2.5 s, **missed** | 3.2 s |
| 300 mounts, with leases | shared | 11.4 s | 12 s | 3.8 s |
| 300 mounts, a VM's defaults | shared | 59 s | 30 s, **missed** | 35 s |
| 300 mounts, pinned | apart | 6.4 to 8.7 s | | 60 to 86 ms, **missed**; 2.9 s on a host that was itself overloaded |
| 300 sessions, a VM's defaults | apart | 42 s | | 77 ms, **missed** |
| 3,000 sessions, pinned | apart | 23 s | | 157 ms, **missed** |
| 20,000 sessions, pinned, with 80 files of 1 KiB | apart | 95 s | | 73 s, **missed** |

No answer was wrong in these runs, and no session was lost. One earlier launch of 20,000 lost three, for a reason that is not known.
Give the metas cores. With two for all three, 3,000 small tasks took 12 s. With one they took 56 s, and over 110 s in another run, and saves waited for most of that.

## A job on 4,000 mounts

4,000 FUSE mounts, 125 on each of 32 four-core machines, begin [a render task](past-measurements.md) at one instant, and later a second.
There were three metas of 8 cores and 32 stores on one-core machines, about 2 ms apart, with TLS. The mounts of one machine each had a render credential of their own.
Twenty more mounts on another machine saved 70 frames and took 10 snapshots a second, as a farm of their own.

    realmfs farm load --clients 4000 --count 125 --mount-every 1 --credential DIR ... --phase usual,for=20s \
        --phase first,for=60s,task=true --phase second,for=32s,task=true --phase republish,for=8s,pulse=4s,republish=true,pause=400

This is the last of four runs, with the change of `36407da` on top of `2b23c30`. [The journal](job-launch.md#four-runs) has all four. The second ran on another
set of machines, which saved faster when idle, and its tasks took 28 and 13 s.

| | Target | Measured | |
|---|---|---|---|
| First task | under 30 s | median 43 s, slowest 60 s | **missed** |
| Second task | under 10 s | median 23 s, slowest 33 s | **missed** |
| The slowest against the median | at most 2 times | 1.4 and 1.5 | met |
| CPU of the servers | at most 70% | the busiest meta 65%, the busiest store 48% | met by the machines' own readings |
| p99 save on the other mounts | at most 1.5 times the usual 58 ms | 4.1 s in the first 25 s, then 109 ms; 163 ms in the second task's first 10 s | **missed** |
| p99 snapshot request there | at most 1.5 times the usual 60 ms | 1.8 s, then 135 ms; 148 ms | **missed** |
| Republishing an asset that all hold, with 400 paused | under 1 s | 0.61 s; 0.20 s with none paused | met |
| Every later open sees it | | no violation in 16,000 readings | met |

**The run did not pass the checker.** Six readings of a snapshot, on the other mounts, took 5.0 to 5.8 s as the launch began. Two of the 4,000 clients
were not ready at the start of the idle phase. No answer was wrong.

The tasks' times are those of the client machines, which were 90% busy with FUSE requests. The saves suffer most in the first ten seconds, when every client asks
one leader about the same few directories. Such readers [now wait in line](fixed/bug-launch-stalls-saves.md), which has been measured only on one machine. Later the metas mostly renew leases, 25,000 times a second in all.
The servers' CPU is the highest average over 4 s. Their host read 60% for the busiest meta early in the launch. At the peak it named only client machines, at 100%.

## On 553 small machines

The same counts for 99 s, with TLS and no faults injected, at commit 96d7909, before the work on launches. We did not get
1,000 machines. **The run did not pass the checker:** 38 calls waited over 5 s, and one client was not ready in time.
No answer was wrong in 214,000 calls, and nobody was fenced.

| | |
|---|---|
| p99 save at 70 and at 700 a second | 68 and 74 ms |
| 2,000 snapshots at one instant | 0.49 s |
| A snapshot of everything | the slowest of four took **188 ms**; contexts within 0.80 s; p99 save in the next second 88 ms |
| A launch | **11.6 s**, with the three stores that held the assets at 100% |

Five of the slow calls were in the launch. The other 33, of up to 55 s, were on five of the 400 client machines. The network
reported missing links throughout, and named the worst of those five, but we cannot show that it explains them all.

**One-core stores are still too small** for a crowd. With 48 stores on 12 such machines, at commit 9d65fb2, a launch of 4,000
clients takes 9.7 s (11.0 before that work), since eight small assets lie on three stores. That run failed the checker too: ten
opens, and 1,223 closes as all clients started (3,472 before), took 5 to 7.2 s.

## The limits

These two were run at 87803fc and again at 9d65fb2, and are given in that order. No group changed its leader under either load.

**Saves a second**, from 4,000 clients on three metas. The goal of 7,000 is met.

| Asked for | 7,000 | 10,000 | 13,000 | 16,000 |
|---|---|---|---|---|
| Done | 7,026 and 7,021 | 9,824 and 9,896 | 10,937 and 11,826 | 10,577 and 11,520 |
| p99 | 112 and 107 ms | 232 and 207 ms | 9.5 and 4.2 s | 9.6 and 8.0 s |

Beyond the limit some calls wait over 5 s, which the checker reports. No answer was wrong.

**10,000 clients** start ten seconds after all the metas have been restarted, and pass the checker. The slowest close of that
start took 2.2 and 2.8 s. At 700 saves a second the p99 is 62 and 66 ms. In eight launches it took 3.4 to 4.1 s to read all
eight assets, and saves meanwhile had a p99 of 53 to 572 ms.

The rest of this section is from earlier commits, without TLS.

**Shards**, each on three machines of one core, saturated by 100 clients a shard with frames of 4 KiB:

| Shards | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Saves a second | 694 and 616 | 1,411 | 2,507 | 4,914 | 9,594 |
| Of linear, from 694 | | 102% | 90% | 89% | 86% |

With the timeline too on one-core machines, 1,600 clients that start at once overload it, and it keeps losing
its leader. Give the timeline machines like the farm's.

**The timeline** decides 11,000 `mkdir`s and `rmdir`s a second on the three metas that also hold the four
shards, and 1,300 on one-core machines of its own. Renames between shots on different shards, for the most
part, ran at 12,400 and 900 a second. A shard that is down delays no snapshot of which it holds nothing
(`TestShardThatIsDownDelaysOnlyItsOwnSnapshots`, in the simulation). Adding shards is in
[metas.md](../docs/metas.md).

**21 million files**, made by `realmfs farm fill`: 18 million empty, at 103,000 a second, and 3 million of one
256-byte object, at 40,000 a second.

| | Measured |
|---|---|
| A meta's disk | 45 bytes a file, and 26 an object |
| A meta's memory | 183 to 189 MiB at 18 million files, 210 to 235 at 21; nearly all of it cache |
| All three metas killed, caches dropped | healthy 0.7 s after starting |
| A store's index | 45 bytes a copy |
| A store's memory, with 300,000 copies | 64 to 78 MiB |
| Ten such stores killed, caches dropped | joined within 0.6 s, and had checked all 3 million copies against the shards in 1.3 s |

These files have regular names and times, which compress well. After the restart each store used 14 to 50% of a
core for the minute that we watched, presumably to compact and scrub its tiny objects.

## The machines

Virtual machines (AMD EPYC, 4 GiB a core), 1 to 2 ms apart, through tunnels that use their own cores. Their speeds differ by
up to a factor of two. "Host" marks readings from outside, over half a minute. The others are the machines' own, which
leave out the host's work for them: where we have both, the host read 59% for metas that themselves said 36 to 43%.

| Run | Machines | CPU | Memory |
|---|---|---|---|
| The farm, at 700 saves a second | 3 metas of 8 cores, with 4 shards; 6 of 8 cores with 100 stores each; 32 of 4 cores with 125 clients each | metas 30 to 41%, stores 9 to 26%, clients up to 19%; in the repair, stores up to 77% | metas 0.8 GiB; the others not read |
| 40 clients | the same machines | metas 17 to 23%, others up to 7% | not read |
| 7,000 saves a second | the same machines | metas 60 to 67%, stores up to 54%, clients up to 36% | not read |
| 13,000 asked for | the same machines | metas 77 to 86%, stores up to 82%, clients up to 45% | not read |
| 10,000 clients | the same, with 312 clients each | metas 32 to 38%; at the start metas up to 79%, clients up to 100% | metas 1.2 GiB, others 2.9 |
| 553 machines | 3 metas of 8 cores; 150 of 1 core with 4 stores each; 400 of 1 core with 10 clients each | host: metas 42 to 53%, median 7% | host: at most 14% |
| One-core stores | the farm's metas and clients; 12 of 1 core | three at 100% in the launch, the other nine up to 21% | not read |
| Shards | 3 of 1 core for each shard; the timeline on 3 of 8; 128 stores and the clients on 32 of 4 | not read at the peak | host: at most 17% |
| The timeline's ceiling | the farm's kinds | not read | not read |
| 21 million files | 3 metas, 3 with 10 stores each, and 3 that fill, all of 8 cores | host: metas 67 to 79%, stores up to 94% | host: under 12% |

## Extrapolated

**Nothing here has been run.** 1.5 PB in a billion files is about 2 billion objects. This is for three copies. [10 PB with erasure coding](../docs/sizing.md#an-example-10-pb-in-5-billion-files) has its own table.

| | Worked out | Assuming |
|---|---|---|
| Metadata | 100 GB a replica; plan for 400 | real names and times compress a quarter as well |
| Metas | 16 shards on 4 or more crews, with SSDs | the [cache](../docs/sizing.md#the-servers-memory) holds a part of that, so a cold lookup reads the disk |
| Each of 600 stores | 7.5 TB and 10 million copies, with an index of a few GB | a full object's entry also holds its blocks' checksums |
| A store's restart | it serves within a second, and has checked its copies within a minute | listing stays linear |
| Losing a machine of 10 stores | 75 TB to copy, by up to 100 newcomers: 2 hours | 100 MB/s for each |
| Starting all stores at once | 45 minutes until all have checked, on three metas; they serve meanwhile | 2.3 million names a second |

At ten times that, these would break, in this order:

1. **A launch.** A shard's leader answers each client's first read of a directory, and renews each busy client's leases twice a second.
   At 4,000 clients that already [delays other nodes' saves](#a-job-on-4000-mounts).
2. **Heartbeats.** One leader takes them all. 10,000 cost it nearly a core, and its machine's network was
   the limit at about 100,000 packets a second. 40,000 clients would need the crew to gather them.
3. **The stores' listing** at each start, and every day: 60 billion names. It needs a digest for each group.
4. **The directory tree**, which the timeline and every shard hold whole, so that adding a shard copies it all.
5. **Repair**, with only 24 groups to a store: a 75 TB store would be refilled by 24 peers, in about ten hours.
