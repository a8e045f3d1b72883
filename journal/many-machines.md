# Many machines

## The questions

On one machine of 32 cores, [the crowd](the-crowd.md) shares its processors and its kernel with the servers, about 300 real mounts fit, and a process may have 20,000 open files.
That left these open. They were written down before any machine was borrowed.

1. **Do the servers limit a launch** of real pinned mounts, with TLS and on a virtual machine's defaults, and do savers on a machine of their own notice?
   Include savers that rest. Is anybody fenced, also when the timeline's leader is paused? Begin with one client machine, then 2,000 mounts, and grow towards 10,000 only while the answer is open.
2. **Does a stream of real frames fill a link,** when the writer and the stores have their own processors and disks?
3. **With half the mounts 70 ms away** behind a cache, a third of those vanish in mid-frame, and then the link fails for five minutes. Does anybody at home notice, and do all come back with no operator?
4. **Does the history checker pass** when machines really lose their unsynced writes, and are cut off, under load?

After the first run, question 1 was still open. With 2,000 mounts the client machines were full and the servers under 55%. But a task cost the metas about 50 ms and the stores 110 ms,
so 10,000 would fill both for some 20 s. The next run has 5,000, and 10,000 if the servers still keep up.

At 10,000 the metas' network overflowed, and polls were over half of the calls. The fourth run asks whether it still does without those. It then asks question 3 on the same
machines, since 3,375 fenced mounts that return at one instant are what a smaller cluster cannot show.

That moved the overflow to the stores, and its site caches turned out not to have started. The fifth run asks whether patience with proxies mends the first, and how 5,000 mounts launch behind
caches that run. The five-minute cut is then repeated with caches and 750 mounts, since the crowd's return is known.

It did not: the six store machines' links were simply full. So the run goes on with 24 of them, and nine caches.

## Method

The machines were virtual (AMD EPYC), 2 to 3 ms apart, and differed in speed by a factor of two or more. Their traffic went through tunnels that use their own cores. One carried 283 MiB/s of plain TCP,
and began to queue at about 20,000 small calls a second. A process could have 20,000 open files there too. **Every figure is from one run, and runs on different machines compare poorly.**

There were three metas of 8 cores with four shards, and six machines of 8 cores with four stores each. A client machine had 4 cores and 125 mounts, except in run 1, where it had twice both.
All used TLS and `--no-read-leases`. The mounts of a machine each had their own credential, so that each had a budget, as if it had its own address. One credential for all would not have fitted the open files.
Twenty "steady" mounts on a machine of their own saved 70 frames of 16 KiB a second, and took 10 snapshots. Eighty "rested" ones on another saved 6 a second.

    realmfs farm load --clients 10000 --count 125 --mount-every 1 --mount-flag=--no-read-leases --credential DIR ... \
        --phase quiet,for=15s --phase launch,for=30s,task=true,pin=true --phase after,for=20s

## Launches

| Run | Mounts | New in it | Median and last task, s | Steady p99 save, quiet and in the launch, ms | Rested | What was full |
|---|--:|---|--:|--:|--:|---|
| 1 | 2,000 | (The savers' frames had 400 KiB.) | 22, 32 | 226, 363 | 271, 372 | Clients' cores |
| 2 | 5,000 | One connection, rarer heartbeats, no polls for a running task | 21, 44 | 110, 1,292 | 174, 891 | Those, and a meta's network for 6 s |
| 3 | 500 | | 23, 28 | | | Clients' cores |
| 3 | 10,000 | A task gives up its credit, and urgent readers go first | 28, 49 | not fetched | 291, 5,371 | The metas' networks for 24 s; leaders moved |
| 4 | 10,000 | No polls while a task starts; 4 calls for subtrees, not 25 | 31, 48 | 99, 3,519 | 148, 2,704 | The metas' for 7 s, then the stores' links for 21 s |
| 5 | 10,000 | Patience with proxies | 28, 44 | 107, 8,711 | 172, 2,221 | The same |
| 5 | 10,000 | Without that, and with 18 more store machines of 4 cores | 21, 37 | 105, 7,071 | 168, 2,905 | The metas' for 11 s; leaders moved |
| 5 | 10,000 | Half of them 70 ms away, behind nine cold caches | 21, 41 | 89, 4,194 | 147, 2,905 | The metas' for 9 s |

In no run was a healthy mount fenced, or an answer wrong. The launching farms of 10,000 all passed the checker. **Their steady savers did not:** 8, 31, 33 and 11 calls or readings of a snapshot took over 5 s.
In run 3 the same four machines ended after 24.9, 25.4, 23.9 and 27.5 s alone, and after 34.1, 26.2, 26.2 and 30.5 s among 10,000.

Some smaller runs failed the checker for their own plans' sake. Ten clients were not ready in three of them. In one of 250 mounts, the tasks outlasted the plan, so 93 frames were read before they were saved.
In three, the last readings of whole trees took 5 to 10 s, while all the machine's other mounts were reading or unmounting.

**The roofline.** A task costs such a client machine 0.6 to 1 s of a core, which is 20 to 30 s for 125. All tasks read 42 GB, which takes six links 24 s.
A task still makes about 60 calls to metas, of which 32 confirm the paths of `realmfs pin` and of the save. The start's share fills three such networks for 7 to 11 s.
A refused TCP connection to a meta then took 15 to 70 ms in place of 3, with the meta at 70%. So the queue is in front of the process, where priorities cannot reach it, and each of a save's round trips waits in it.
Fewer round trips at a task's start are the next thing to build. A real network card should have ten times the room, but that was not tried.

| Change | Its own gain |
|---|---|
| Heartbeats share the ordinary connection until one is overdue | Connections at the timeline's leader: 2.1 to 2.3 for each client before, 1.07 after. When that leader was paused under 10,000 mounts, its successor accepted under 20 new ones. |
| Clients may have the descriptors that strangers leave of two thirds | 10,577 of 20,000, not 10,000 |
| A heartbeat every 3 s from 6,000 sessions on | The idle leader's machine was 42% busy with 4,000 clients, and 27% with 10,000. The savers alone cause 17%. |
| The directories of `realmfs pin` are not polled | 2,000 running tasks made 7,900 such calls a second. Closing them once the task ran cured that, but a slow start still made 15,000. Now the mount is told of them, and a start made 0 to 1,200. |
| A mere read is reported after 20 to 40 s, and starts no poll | Polls during the start of 10,000: from 8,000 to 15,000 a second to under 1,000. Bursts of up to 18,000 remain, later, when the frames are saved. |
| A task gives up the credit of its node's last save, and urgent readers go first at an inode | None was seen, since the wait is in the network: 818 ms before and 1,160 after, with 5,000 tiny tasks. Tests show the order. |

**Not kept:**

- **Spacing out background calls when the round trip to the other metas grows** (`1ac2030e`). With 5,000 tiny tasks on the same machines, the savers' p99 was 1,039 ms against 1,160, and the last task took 13.2 s against 9.9.
  Mounts that were starting then waited over 5 s. Too much of the traffic is urgent for this to drain the queue.
- **Waiting 2.5 s for a busy proxy, in place of 0.5** (`abc9d448`). Mounts that gave theirs up dialled a dozen stores. But they did so with this too, since the full links lost enough packets to end connections.
- **Heartbeats and renewals in batches** were not built. Passing them on adds packets between the metas, whose networks are the limit. So 300 unpinned mounts on one machine were not timed again: 59 s, against a target of 30.

**Wrong guesses:** that the savers waited in the shard's lock, that they waited for credit, and that impatience overloaded the stores.

**Left:** a mount asks twice a second about the live files that programs hold open. 1,625 mounts with one each made 3,250 calls a second.

**A paused leader.** In run 3 the leader of the timeline and of a shard was stopped for 20 s, while the 10,000 saved 350 frames a second. The longest save took 4.2 s, and the checker passed.

## Real frames on a link

One mount of 8 cores wrote to the six store machines, in MiB/s. The frames had 10 to 200 MB and real programs' writes (`bench --scenario real-frames --saturate`).

| Link | Plain TCP | `dd` of 400 MiB, by 1 MiB | By 32 KiB | By 4 KiB | One frame at a time | Four |
|---|--:|--:|--:|--:|--:|--:|
| Capped at 1 Gbit/s | 119 | 106, 106, 106 | 104, 104, 96 | | 72 | 92 |
| Not capped | 283 | 132, 130, 130 | 92, 116, 129 | 53, 53, 57 | 97 | 156 |

So large writes nearly fill 1 Gbit/s, and real frames do not: each small write costs about 70 µs of these machines. What holds one stream to 130 MiB/s was not found.
The tunnels' cores are a suspect, since every byte crosses three of them. No link of 10 Gbit/s was to be had.

## A distant site

In run 4, 5,000 mounts were 70 ms away. Their caches had refused a directory that other users could write to, which we noticed only afterwards, so they read from home. A save there took 0.85 s.

| Event | Steady p99 save at home, ms | |
|---|--:|---|
| None | 171 | |
| 3,375 of them launch | 429 | |
| The machines of 1,625 vanish, each mount with unconfirmed writes | 151 | Thirty of those files were written again at home, 33 to 35 s later. |
| The link is cut for 5 minutes | 153 and 166 | All 3,375 were fenced, and 13 saves under way failed. |
| It returns | 568, and at most 1,042 | Nobody did anything. The 3,000 saves that had waited took about 6 s, and none failed afterwards. |

The three farms at home passed the checker. The distant one had no wrong answer, but **did not pass**. Its 338 readings of a whole tree each took over the checker's 5 s, at that distance.
One save waited 12.5 s, some 20 s after the return. The returning mounts' overdue heartbeats had dialled connections of their own, and a meta had reached its limit of open files, which is the likely cause.

The same faults were then repeated **with two caches**, 375 mounts at each site, and machines of mostly 2 cores. All 250 that were left came back, two saves failed, and the caches served new files afterwards.
The rested savers' p99 was 156 ms at first, 161 as 125 mounts vanished, 143 during the cut and 470 at the return. No answer was wrong. The checker counted 25 waits of over 5 s at the site, all last readings of trees,
and 40 on the small client machines at home.

In the launch behind nine caches (run 5), 34 calls to a cache failed, nearly all by timing out. Of the 0.15 GB that they fetched, most was for the checker's last readings, since the job has only 4 MB.

## Power cuts and partitions

This ran on `a0771eef`, for five minutes. There were three metas of 4 cores, 20 stores on five machines of 2, and three client machines of 8. Each of those had a mount with leases and one without,
under `realmfs torture load --locks --wide --scenarios --tasks`. The judge had the record of the faults, and a skew of 50 ms where 21 were measured.

Eight power cuts dropped all unsynced writes: of a meta twice, a store machine twice, a client machine, all metas, all stores, and everything. Four partitions cut off a meta, a meta one way,
a client machine for 40 s, and one machine of each kind together.

**No answer was wrong, and nothing confirmed was lost,** in 97,710 calls by writers, 2,400 snapshots and 1,018 rollbacks. The cluster came back by itself, and `fsck` found nothing.

**The run did not pass,** because 24 operations on whole trees took longer than the judge allows. It was not repeated.

- 22 were readings on mounts without leases. The 19 that were complete had 90 to 1,047 entries, at 22 to 65 ms each. The median of the other such readings was 51 ms, so these were large and not stalled.
  The metas were up to 95% busy. Three ended with an error that the judge allows.
- Two were removals of a tree, of 11.9 and 5.6 s where the median is 0.8. Both were just after the client machine's 40 s, and **are not explained**.
