# Campaigns of faults

[docs/reliability.md](../docs/reliability.md) has the rules and the latest check. This is how we got there.

## On one machine

Bug 20 came once in about 17,000 links, and had passed a campaign
of 10,000 snapshots. Each row below is a later commit, and the last four have the same seeds.

| Commit | Clusters × minutes | Faults | Snapshots | Rollbacks | Clones | Violations (bugs, as numbered below) |
|---|---|--:|--:|--:|--:|---|
| 6498d9a | 4 × 6, cut short | 604 | 8,184 | 1,717 | 328 | 18 or more (8, 9, 10) |
| aecf99f | 5 × 11 | 1,564 | 18,283 | 4,179 | 780 | 2 (11, 12) |
| 666e42c | 5 × 10 | 1,501 | 17,836 | 4,918 | 857 | 6 (13, 14) |
| 1969af5 | 5 × 8 | 1,130 | 12,348 | 2,655 | 508 | 2 (14, 15) |
| e2834a2 | 4 × 8, two ended by bug 16 | 581 | 8,875 | 1,951 | 343 | 4 (16, 17) |
| The first with `--operator` | 1 × 2, ended by bug 18 | 64 | 524 | | | 32 (18) |
| 8dc1774 | 3 × 5 | 472 | 5,423 | 1,088 | 208 | 0 |
| 29e3b33 | 4 × 8 | 899 | 10,006 | 2,045 | 370 | 0 |
| 598b60e | 2 × 6 | 346 | 4,032 | 889 | 159 | 4 (19, 21) |
| 871925c | 6 × 8 | 1,405 | 16,556 | 3,800 | 737 | 4 (19, 20) |
| 77fcea9 | 6 × 5, cut short | 814 | 9,122 | 1,736 | 319 | 0 |
| 8932e6d | 6 × 8 | 1,377 | 14,897 | 2,944 | 577 | 0 |
| adebd7a | 6 × 8 | 1,415 | 17,343 | 4,220 | 769 | 0 |

In none of them did a snapshot hold wrong bytes or names, or a confirmed write get lost.

These are the bugs that those campaigns found. [The list of bugs](bugs.md) tells of the fixes.

| | Bug | State |
|--:|---|---|
| 1 | ESTALE on opening a path after its directory had moved | Fixed |
| 2 | An open that a partition held up used a name that had gone | Fixed |
| 3 | A meta that woke from a long pause stalled the cluster for up to 21 s | Fixed |
| 4 | ENOENT for ESTALE from `ftruncate` after a fence | Fixed |
| 5 | A rename succeeded and did nothing; after the first fix, it gave ESTALE | Fixed |
| 6 | A rollback under a writer gives EIO to that mount's writers elsewhere | Kept and documented (R14). The judge now allows it. |
| 7 | One open's retry excused the next from checking its name | Fixed |
| 8 | ESTALE from `link` | Fixed, but for one documented case |
| 9 | An overflow let the kernel cache a name for good | Fixed |
| 10 | A rollback or a clone reported EIO and happened | Fixed where it ends its own mount's session. Otherwise documented, and now allowed. |
| 11 | An open beside its own mount's rename read a replaced file | Fixed. It was seen only once. |
| 12 | ESTALE from an open that a partition held up for 26 s | Fixed on a guess. It was seen only once. |
| 13 | An open by a cached name read a file that had got another name and then been rolled back, under 0.2 s before | Fixed, at the third try |
| 14 | `link` gives ENOENT for a source that another client has replaced within a second | Fixed |
| 15 | EIO, not ENOTCONN, from an open at the instant that its mount was killed | It is the kernel's: a file system that never answers EIO shows it too. The judge now allows it, for that instant. |
| 16 | Stores kept versions that had been replaced before their session settled them, so `fsck` was never clean under load | Fixed |
| 17 | ENOTCONN through a descriptor of a mount that had been killed long before | The judge was wrong. It now allows that, after a recorded kill. |
| 18 | With a quota anywhere, a shard could hang for good after a change of leader, and clients were then fenced | Fixed |
| 19 | A `link` whose source was replaced and reaped while it waited never returned | Fixed |
| 20 | A `link` beside its own mount's rename led to a file that had been replaced 30 ms before | Fixed |
| 21 | Removing a tree took 5.5 s, where the judge allows 5 | Not changed. The overloaded machine stood still for 3.4 s, in both clusters at once. |

## Planted bugs

| Planted bug | Reported as |
|---|---|
| `close` does not wait for its commit | P1, P2, close-to-open |
| Handles are not told that a fence dropped their writes | P1, P2, P4, and others |
| A snapshot returns at once, and shards apply it up to 20 ms late | P1 |
| The same without the added delay | Only as deleted snapshots that are still listed. No later write was caught in five runs of a minute. |
| Writes that alternate between shards are committed shard by shard | P2 |
| A commit overtakes writes that are still being staged | P2, and others |
| Trimming drops entries that older snapshots hold | P3, P1, P2 |
| Membership ignores a file's other hard links | P3 |
| A store acknowledges writes without syncing | P4, and others |
| A restarted meta trusts one other, not both | As a cluster that never heals, and EIO |
| A snapshot waits for writers to flush | P5 |
| Clients are fenced after 20 s, or only after 55 s (two patches) | P5 |
| Snapshots are taken while a rollback changes names | R16 |
| Readers are let in meanwhile, and shards switch up to 40 ms apart | R16 |
| The same without the added delay | Not reliably: the gap is shorter than two opens. |
| A rollback leaves writers their leases | R16 |
| Retention deletes held snapshots | Holds |
| A new leader does not run the schedules that it finds | Schedules |
| A lease ends at `fsync` without marking its file as open | Frames |
| A meta that has restarted hides earlier deeds | The audit |
| A revoked credential keeps its open connections | Revocation |
| A directory that moves stays counted in its old quota | Quotas |
| A shard does not load its quotas when it starts | Quotas, after rolling restarts. A minute of crashes missed it. |
| A group counts as whole before its new member has fetched anything | Drains |
| A drained store is let go at once | **Missed** in both kinds of drain, so it is not among the patches. The other copies were enough. |
| A store never clones | P4: files in snapshots cannot be read. Also a cluster that never heals. |
| Files that share data are not counted | As metas that stop, by a check of their own |

All 25 patches were run again between 8459afc and 3a8f4c2, on an overloaded machine, and each was caught, but five
not at the first try. The two on a snapshot that returns early and the two on P2 went unnoticed, or broke only
other promises, in their runs of up to a minute. They were caught by two clusters in 90 s, which they now get. The fence
after 20 s was missed twice and then caught twice, and we do not know why. So a short run proves little.

## On separate machines

We ran the load four times on twelve virtual machines (3 metas, 6 stores, 3 mounts), 1 to 2 ms apart, for about four
minutes each. Each run had 10 power cuts that dropped unsynced writes (one of all servers at once, and two
followed by an empty disk), 6 partitions (one one-way, one long enough to fence a mount), and a spell of
lost, repeated and reordered packets. They were judged with `--skew 50ms --unknown-faults`, so delays were not.
The last two had TLS and quotas, and their audit was judged too. In each, one of the power cuts hit a mount, and one
hit all twelve machines. The last one's machines had 8 cores, of which the busiest used 32% and the median 4%, and at most
6% of their memory, as measured from outside near the end.

| Commit | Snapshots | Rollbacks | Violations | `fsck` | All space back after | Clones by context, and late |
|---|--:|--:|--:|---|--:|--:|
| e41d3e6 | 1,363 | | 0 | clean | 7 s | 5,740 and 484 |
| aecf99f | 1,019 | 364 | 0 | clean | 6 s | 4,296 and 414 |
| 8932e6d | 1,286 | 487 | 0 | clean | 5 s | 5,331 and 331 |
| adebd7a | 1,382 | 490 | 0 | clean | 6 s | 5,604 and 394 |

## In simulation

At commit 871925c, seeds 1 to 10,000 all passed, on one machine. From there to adebd7a only the mount changed, which
is not simulated. They made 3.7 million calls and 17,204 rollbacks, met 70,800 faults of 19 kinds, and checked 181,780
snapshots. At 1969af5 the same seeds passed, as did 500 of `TestModel`, 300 of `TestRestores` and 200 of `TestGrowth`.
Two earlier runs of 10,000 had one failure and three; each led to a fix, and [the list of bugs](bugs.md) tells of them.

## Before the release

These followed the changes for speed. Those on one machine mostly had `--harsh`. Where a run failed, the bug is [in the list](bugs.md).

| Commit | Where | Faults | Snapshots | Violations |
|---|---|--:|--:|---|
| 96d7909 | A crowded machine | 401 | 4,284 | 1: the [final reading](history-checker.md) ran out of time |
| 7c3a376 | The same | 397 | 2,261 | 0 |
| 3f14e18 | The same | 201 | 5,525 | 10 or more: a leader that lost large packets, and one that was mostly stopped |
| 47deaad | The same, at a load of 75 on 10 cores | 458 | 3,314 | 2: the final reading of about 300 snapshots ran out of time, at a steady 1.2 to 1.5 ms a name |
| de213e8 | Four quiet machines, with those two seeds and two more | 791 | 13,246 | 0 |
| 470ecc6 | The same | 897 | 10,956 | 0 |
| 470ecc6, forced | The same, and the crowded one | 924 | 9,247 | 0 |
| 87803fc | One quiet machine, cut short | 406 | 4,527 | 0 |
| c1793c2 | The same | 1,515 | 26,840 | 3: under a leader that lost 15% of its packets, walks took 23 to 25 s |
| 9d65fb2 | The same, with the same seeds | 1,495 | 26,977 | 0 |

The load hardly reaches three new paths, so the forced build took them all the time: every read was gathered by a follower, a
write was raced after 3 ms, and compaction used a segment of its own from two blobs on. It also passed 1,400 simulated seeds.

On 11 machines, with the same 16 faults each time, and the first time that delays were judged there:

| Commit | Snapshots | Walks over 5 s | Also |
|---|--:|---|---|
| 3f14e18 | 2,861 | 4, up to 5.2 s | A clock that had been ahead stopped the schedules. The final reading was cut short. |
| 470ecc6 | 3,067 | 5, up to 5.4 s | A clock that was set back stopped them. |
| c1793c2 | 2,668 | 2, up to 5.5 s | The judge took names for ages. A killed mount hung. |
| 9d65fb2 | 2,832 | 10, up to 6.2 s | |

We looked for a stall behind those walks, and found queues. A round trip took 1.5 ms, and the metas' two cores were 60 to 90% busy,
about half of it for the machines' tunnels. A mount's threads put about 55 commits a second through its one log, so the median rename
took 90 ms. A read waits for a round trip to the leader and one more to its followers. Larger machines would hide that, so we kept these.

A save had once taken 3 s while a store was added and removed. In 19 more such changes under load, the longest took 0.32 s.

## The check of 9d65fb2

The commit that was checked is **9d65fb2**. Nothing gave a wrong answer or lost a confirmed write. **Two failures were open then:**

- **On separate machines, walks of a whole tree broke the 5 s limit.** Ten readings of trees of up to 1,000 names
  took 5.1 to 6.2 s while nothing was faulted. Each name costs several round trips to a leader, and the metas were small and
  busy. All four runs there failed so.
- **A killed mount can hang with its callers**, if it dies while it tells the kernel to drop a name. We saw that once,
  at c1793c2. Aborting its connection freed them ([semantics.md](../docs/semantics.md#when-things-fail)).

| Where | Faults | Snapshots | Rollbacks | Clones | Violations |
|---|--:|--:|--:|--:|---|
| Seven clusters on one machine | 1,495 | 26,977 | 7,911 | 1,413 | 0 |
| One cluster on 11 machines | 16 | 2,832 | 606 | 105 | 10, all of them those walks |
| Simulation, seeds 1 to 10,000 | 70,787 | 182,029 | 17,250 | 9,271 | 0 |
| 400 random sequences of calls by path, against a local disk | | | | | 0 |

That does not show that no bug is left. The campaigns just before it found a limping leader that kept its lead, twice, and
a schedule that a wrong clock stopped, twice. One earlier bug came once in 17,000 links.

**On one machine**, with 32 cores, three or four clusters at a time:

    realmfs torture --duration 9m --seed 901
    realmfs torture --duration 9m --seed 902 --operator --crowds
    realmfs torture --duration 9m --seed 903 --tls
    realmfs torture --duration 9m --seed 904 --tls --operator --crowds
    realmfs torture --duration 9m --seed 905 --harsh --crowds --metas 5
    realmfs torture --duration 9m --seed 906 --harsh --tls --operator --metas 4
    realmfs torture --duration 7m --seed 22 --rounds sick

They checked 1.6 million calls by writers, 72,658 readings of snapshots and 351,055 of live files. While only other clients
were faulted, 4,284 snapshots were made, the slowest in 74 ms.

| Fault | Count | Fault | Count |
|---|--:|---|--:|
| Partition (13 of them for over 30 s) | 456 | Restart, or rolling restart | 67 |
| Pause (10 for over 30 s) | 209 | Full disk | 63 |
| Kill | 166 | Hung, slow or failed disk | 62 |
| Power cut | 147 | Corrupt bytes | 34 |
| Empty or old disk | 113 | An operator's fence | 34 |
| Lost packets, or connections reset | 93 | Slow process | 29 |
| Drain or removal of a store, or a new shard | 19 | Drain of a meta | 3 |

**On 11 virtual machines**, 1 to 1.5 ms apart, with TLS: three metas with 2 cores, five stores with 1, and three machines with 4
cores and two mounts each. In six minutes there were six power cuts that dropped unsynced writes (two followed by an empty disk,
one of all machines), three partitions, three spells of delayed, lost and reordered packets, two slow disks, and jumps of every
server's clock by one to three hours. Delays were judged, with `--skew 10ms`. `fsck` was clean, and all space was back 6 s after
everything was deleted. The load and the judge were those of 82883ca, which changes nothing else.

## Before the check of c647eaf

These were short runs on a machine with a load of 50 to 160. None gave a wrong answer.

| Commit | Run | Faults | Snapshots | Violations |
|---|---|--:|--:|---|
| 0222cad | `--seed 1101 --duration 4m --tls --operator --harsh --metas 4` | 129 | 2,060 | 1: the final reading took 130 s |
| Shortly after | `--seed 1102 --duration 3m --crowds --disk-cache` | 114 | 705 | 1: it took 174 s |
| 6eb3625 | `--seed 1103 --duration 3m --harsh --disk-cache --rounds storm,grey,full,wake` | 161 | 1,141 | 1: it took 134 s |
| 4202f88 | `--seed 1104 --duration 2m --disk-cache --rounds wake,full,storm` | 75 | 771 | 0 |
| 2b23c30 | `--seed 1105 --duration 150s --tls --disk-cache --metas 6 --rounds forced-recovery,full` | 36 | 689 | 0 |

In the first and the third, the median deletion of a snapshot took 0.4 s, and 250 to 320 snapshots were left. A mount that had just read a snapshot
waited for the timeline's promise to that very mount. Since 5415fb6 it gives that promise up, and the median at c647eaf was 40 to 76 ms.
We took that for the whole cause, and were wrong: in runs of seven minutes the snapshots piled up again, because reading them is slow too.

## The check of c647eaf

The commit that was checked is **c647eaf**. The checker had written none of it, except for a fix of two lines and some stricter rules of the judge.
Nothing gave a wrong answer or lost a confirmed write. **Four of the nine runs failed on a time limit, and both causes were open then:**

- **The final reading ran out of its two minutes in three of eight clusters** (seeds 2002, 2003 and 2007). The load reads each snapshot before it
  deletes it, and that fell behind, so 210 to 360 were left. Three mounts then read them all, one name at a time, at a steady 1.2 to 1.4 ms a name. That
  took 134 to 175 s. All of those readings were judged, but those clusters skipped `fsck` and the checks of the audit and of leaks. The machine
  was crowded, with a load of 90 to 135 on 32 cores, and we have no run of this commit on a quiet one. The kernel now asks the mount about every step of
  the path to a snapshot, which makes about nine requests for each file that the load reads.
- **On separate machines, removing a tree broke the 5 s limit nine times.** Each removal spent 5.0 to 6.1 s while neither a server nor its mount was faulted. The load
  removes one name at a time, and the median `unlink` took 108 ms on those busy mounts. Two of the nine count against P5, since another mount was cut off
  meanwhile, but they took no longer than the others. *Reading* a tree, which took up to 6.2 s at the last check, broke no limit this time.

| Where | Faults | Snapshots | Rollbacks | Clones | Violations |
|---|--:|--:|--:|--:|---|
| Eight clusters on one machine | 1,024 | 20,726 | 3,780 | 665 | 3, all of them the final reading |
| One cluster on 11 machines | 14 | 3,518 | 565 | 106 | 9, all of them those removals |
| Simulation, 300 seeds of `TestFaults` | 2,132 | 5,467 | 477 | 266 | 0 |
| Simulation, 410 seeds of its eight other tests | | | | | 0 |

That does not show that no bug is left. This check is smaller than [the last](#the-check-of-9d65fb2), and much of the code is only hours old.
One earlier bug came once in 17,000 links.

**On one machine**, four clusters at a time. Each line is `realmfs torture --duration 7m` with these options, and was run once:

| Seed | Options | Faults | Snapshots | Final reading | Violations |
|--:|---|--:|--:|--:|--:|
| 2001 | | 180 | 2,076 | 102 s | 0 |
| 2002 | `--tls --operator --crowds` | 172 | 1,786 | 175 s | 1 |
| 2003 | `--harsh --crowds --metas 5 --disk-cache` | 196 | 2,088 | 167 s | 1 |
| 2004 | `--harsh --tls --operator --metas 4` | 218 | 2,417 | 54 s | 0 |
| 2005 | `--rounds full,wake,clients --disk-cache` | 94 | 2,088 | 33 s | 0 |
| 2006 | `--rounds sick,stuck-drain --tls` | 18 | 4,476 | 17 s | 0 |
| 2007 | `--rounds crew-outage,forced-recovery --metas 6` | 134 | 955 | 134 s | 1 |
| 2008 | `--rounds hung-store,full-newcomers` | 12 | 4,840 | 20 s | 0 |

They checked 823,292 calls by writers, 51,867 readings of snapshots, 252,992 of live files, 417,724 of libraries by path and 36,599 of
mapped files. There were 62 writers that woke after a fence, and 38 forced recoveries. While only other clients were faulted, 3,056 snapshots were
made, the slowest in 516 ms.

**On 11 virtual machines**, 1 to 3 ms apart, with TLS: three metas with 2 cores, five stores with 1, and three machines with 4
cores and two mounts each. In six minutes there were six power cuts that dropped unsynced writes (two followed by an empty disk,
one of all machines), three partitions (one long enough to fence two mounts), two spells of delayed, lost and reordered packets, two slow disks and a
paused meta. The metas' clocks also jumped by two hours and back, which excused nothing. Delays were judged, with `--skew 10ms`.
The load left about 1,000 snapshots. We stopped a final reading of one at a time after more than 200 s, and one with `--readers 16` took 55 s. Both were judged.
`fsck` was clean, and all space was back 6 s after everything was deleted.

The simulation's seeds start at 30001.

## The check of b4aba56 to 09a9fda

The checker wrote none of the code. Fixes were still landing, so the runs are of several commits, from **b4aba56** to **09a9fda**, and each row below names its own.
**No run of those commits gave a wrong answer or lost a confirmed write.** Two had calls that were too slow:

- **Run 6 broke the 5 s limit ten times**, with 5.1 to 7.5 s for reading or removing a tree. It had no read leases, and shared eight cores with two other clusters, where each needs five.
  A name took 15 to 45 ms to read, whether or not another mount was paused. Run 7 had those cores to itself, took 5 to 16 ms, and passed. But its final reading needed 98 s of the 120 that are allowed.
  So without leases, which is the default on a virtual machine, there is little to spare.
- **In run 15, 9,139 calls took 20 to 124 s.** Its judge excused them for nearby faults. We don't: it is [a new bug](fixed/bug-paced-calls-starve.md), which 34e1abb has too.

Of the 129 [promises](../docs/promises.md), **53 held, 52 are broken, and 24 were not checked**. Each of the 67 open or partly fixed bugs breaks a promise, whether or not a run showed it.
"Held" says only that those runs found no breach. They were short, and reading the code has found far more bugs than runs have.
[Earlier checks](#the-check-of-c647eaf) were larger.

Every node was a process of its own. Up to three runs at a time shared eight cores of one busy machine, and its disk. Each was run once, and none is left out.
Nothing was run on separate machines, nor were the planted bugs or the POSIX suites.

Runs 1 to 10 are `realmfs torture`.

| Run | Commit | Seed | Options | Faults | Snapshots | Violations |
|--:|---|--:|---|--:|--:|---|
| 1 | b4aba56 | 930001 | `--duration 3m --tls --operator --crowds` | 89 | 1,055 | 0 |
| 2 | b4aba56 | 930002 | `--duration 3m --harsh --metas 4 --disk-cache` | 75 | 1,108 | 0 |
| 3 | b4aba56 | 930003 | `--duration 3m --rounds hung-store,full-newcomers` | 4 | 1,535 | 0 |
| 4 | 540f5c8 | 930004 | `--duration 150s --harsh --tls --operator --metas 4 --rounds drain,meta-drain,fences,grey,new-shard,rolling,hard-case` | 117 | 558 | 0 |
| 5 | 540f5c8 | 930005 | `--duration 150s --rounds crew-outage,forced-recovery --metas 6` | 44 | 208 | 0 |
| 6 | 540f5c8 | 930006 | `--duration 150s --no-read-leases --rounds full,wake,clients,early-mount,blackout,long-storm` | 28 | 311 | 10 |
| 7 | 1ec2790 | 930009 | `--duration 110s --no-read-leases --rounds wake,clients` | 28 | 407 | 0 |
| 8 | 6fa4092 | 930007 | `--duration 110s --harsh --crowds --metas 5 --rounds wake,fences,grey,full` | 92 | 555 | 0 |
| 9 | 09a9fda | 930008 | `--duration 70s --tls --operator --rounds rolling,new-shard` | 63 | 519 | 0 |
| 10 | 09a9fda | 930016 | `--duration 100s --rounds long-outage` | 2 | 856 | 0 |
| | 09a9fda | 930010 | `--duration 60s --rounds long-outage`, too short for that round, so it proves nothing | 0 | 26 | 0 |

Runs 11 to 17 are of a second, black-box recorder that is not in this repository. It judges reads under leases, descriptors that stay open, large frames and writes, extended attributes and symbolic links.
Its faults pause, cut off, slow and kill nodes, and give servers old or empty disks. Runs 11 and 15 repeat seeds that had failed at 34e1abb. The others are fresh.

| Run | Commit | Seed | Load, and special faults | Faults | Snapshots | Violations |
|--:|---|--:|---|--:|--:|---|
| 11 | b4aba56 | 920005 | 200 s of busy libraries and open descriptors | 101 | 496 | 0 |
| 12 | 540f5c8 | 930011 | 180 s of libraries; split leaders, handovers, a spoilt cache on disk | 59 | 291 | 0 |
| 13 | 540f5c8 | 930012 | 180 s of frames of up to 100 MiB and writes of up to 32 MiB; power cuts | 43 | 529 | 0 |
| 14 | 540f5c8 | 930013 | 180 s of hot files on 12 stores and 12 mounts, with 11,789 reads through proxies | 59 | 271 | 0 |
| 15 | 540f5c8 | 920020 | 200 s of overload by 31 mounts, 30 of them on one address, with TLS | 36 | 29 | 0, but see above |
| 16 | 35a4468 | 930015 | 60 s of a lighter load on such mounts; faults of metas only | 8 | 34 | 0; calls of up to 19 s |
| 17 | 6fa4092 | 930014 | 110 s of busy libraries; mounts that are killed, or away for nearly 30 s | 18 | 182 | 0 |
| 15 again | 34e1abb | 920020 | For comparison | 36 | 31 | 88 readings with zeros, one ESTALE, 1,436 calls over 20 s |
| 16 again | 34e1abb | 930015 | For comparison | 8 | 26 | 5 readings with zeros |

Runs 18 and 19, at b4aba56, are of a script that is not in this repository either. It repeats fixed cases on three mounts with TLS, while a meta and a store are killed or paused, and checks each answer at once.
Beside the promises below, it maps one file on two mounts, and copies files that change. Run 18 (seed 930021, 12 faults) failed only because the script gave two of its directories one name.
Run 19 (seed 930022, 44 faults, 2,331 cases) had that mended, and found nothing.

## The check of fd6abf4 to 6bbb8da

The checker wrote none of the product's code. Fixes were still landing, so the runs are of several commits, from **fd6abf4** to **6bbb8da**, and each row below names its own.
**No run lost a confirmed write, or had a snapshot that lacked one or changed.** These went wrong:

- **Snapshots held part of a `writev`** in runs 10, 13, 17, 30, 33 and 37, always one made through the mount in a container. That is [what is left of a known bug](bug-mount-write-cut-in-half.md).
- **`..` from a moved directory gave ESTALE** while servers were faulted, in runs 10, 17 and 30. That is [a new bug](fixed/bug-check-dotdot-fails-during-an-outage.md), which came with a fix, and has since been fixed.
- **On a full cluster, all changes of a mount stood still for 50 s** in run 25, and writes waited up to 111 s for ENOSPC. The judge excuses that. We don't: it is [a new bug](fixed/bug-check-full-cluster-holds-up-deleting.md), which came with two fixes. The standstill has since been fixed, except for cached writes.
- **A forced recovery on current disks repeated a whole rollback** in run 20. That did no harm there, but it [could take later saves out of a shot](fixed/bug-check-recovery-on-latest-disks-undoes-saves.md), which is fixed now.
  The run's three violations were [a mistake of the judge](test-changes.md#a-recoverys-snapshot-is-no-undo-snapshot).
- **Removing a tree took 5 to 14 s** in runs 12 and 15, which each shared eight cores with another cluster. [Its cause](fixed/bug-slow-removal-of-a-tree.md) has since been removed.
- **A forced recovery cancelled a rollback that had changed nothing**, with ECANCELED, in run 32. That is as [documented](../docs/recovery.md), but the judge does not allow it, and was left so then.

Of the 129 promises, 92 held, 34 were broken, and 3 were not checked.

Every node was a process of its own. One or two runs at a time had eight cores of one busy machine, and shared its disk; runs 23, 24 and 39 and the scripts had crowded cores. Each was run once.
A run's seed is 940000 plus its number. Lower numbers were trials: [of the new rules](../docs/torture.md#showing-that-it-can-fail), and of the scripts.
Nothing was run on separate machines, nor were the planted bugs or the POSIX suites. Nor were the rounds `stuck-drain`, `long-outage`, `full-newcomers` and `blackout` dealt.
For half a minute of runs 27, 31, 34 and 35, a node that was restarted ran 1fdff40 by mistake.

These are `realmfs torture`.

| Run | Commit | Options | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|---|
| 10 | fd6abf4 | `--duration 110s --wide --rounds flood,slow-links,storm`, which dealt only storms | 90 | 554 | 4: three `writev`, one `..` |
| 12 | fd6abf4 | `--duration 105s --rounds hung-reads,bad-sector`, which dealt the second | 1 | 689 | 3: slow removals |
| 13 | fd6abf4 | `--duration 105s --wide --rounds slow-links,flood` | 3 | 426 | 2: `writev` |
| 15 | 47b3393 | `--duration 2m --tls --operator --crowds` | 57 | 461 | 3: slow removals |
| 16 | 47b3393 | `--duration 2m --harsh --metas 4 --disk-cache` | 108 | 572 | 0 |
| 17 | 8b6b0cc | `--duration 80s --wide --harsh --rounds wake,fences,grey,full` | 69 | 210 | 4: one `writev`, three `..` |
| 19 | 8b6b0cc | `--duration 80s --harsh --tls --operator --metas 4 --rounds drain,meta-drain,rolling,new-shard` | 49 | 576 | 0 |
| 20 | 8b6b0cc | `--duration 90s --metas 6 --rounds crew-outage,forced-recovery,one-crew` | 19 | 279 | 3: the judge's |
| 21 | 8b6b0cc | `--duration 55s --rounds hung-reads` | 1 | 432 | 0 |
| 25 | 8b6b0cc | `--duration 100s --wide --rounds flood,slow-links,full` | 2 | 1,582 | 0, but see above |
| 26 | 8b6b0cc | `--duration 30s --rounds flood --store-disk 160`, interrupted to free the cores, so without a final reading | 1 | 422 | 0 |
| 30 | ddc6a1a | `--duration 100s --wide --rounds slow-links,hung-reads,bad-sector`, which dealt the first two | 2 | 589 | 3: two `writev`, one `..` |
| 27 | e654dfa | `--duration 95s --rounds hung-store,full-newcomers` | 1 | 682 | 0 |
| 31 | e654dfa | `--duration 100s --rounds clients,long-storm,blackout` | 53 | 350 | 0 |
| 32 | 1fdff40 | `--duration 60s --metas 6 --rounds crew-outage,forced-recovery` | 16 | 175 | 1: ECANCELED |
| 33 | 1fdff40 | `--duration 60s --no-read-leases --wide --rounds storm,wake` | 33 | 248 | 3: `writev` |
| 37 | 6bbb8da | `--duration 70s --wide --harsh --tls --operator --metas 4` | 37 | 802 | 4: `writev` |
| 38 | 6bbb8da | `--duration 26s --rounds bad-sector` | 1 | 283 | 0 |

These are of a second, black-box recorder that is not in this repository. It judges reads under leases, descriptors that stay open, large frames and writes, extended attributes and symbolic links.
Its faults pause, cut off, slow and kill nodes, and give servers old or empty disks.

| Run | Commit | Load, and special faults | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|--:|
| 11 | fd6abf4 | 120 s of busy libraries and open descriptors | 60 | 309 | 0 |
| 18 | 8b6b0cc | 100 s of frames of up to 100 MiB and writes of up to 32 MiB; power cuts, also of all servers | 23 | 142 | 0 |
| 23 | 8b6b0cc | 100 s of libraries; split leaders, handovers, a spoilt cache on disk | 34 | 136 | 0 |
| 24 | 8b6b0cc | 90 s on an ordinary user's mounts, which are killed, or away for nearly 30 s | 14 | 128 | 0 |
| 22 | ddc6a1a | 100 s of hot files on 12 stores and 12 mounts, with 2,167 reads through proxies | 44 | 43 | 0 |
| 39 | 1fdff40 | 100 s of busy libraries and open descriptors; split leaders and handovers | 49 | 189 | 0 |

Runs 28 and 29 (8b6b0cc), 34 and 35 (e654dfa), 36 (1fdff40), and 40 and 41 (6bbb8da) are of scripts that are not in this repository either. Each tries a few fixed cases of one promise on a small cluster, most of them while
servers are killed or paused, and checks the answers at once. None found a breach. One part of run 34 gave a command a wrong flag; run 36 is that part, mended. One part of run 40 was stopped after 100 s, before its last case; run 41 is that part, with more time.

## The check of afa6f75 to 80a2bac

The checker wrote none of the product's code. Fixes were still landing, so the runs are of several commits, from **afa6f75** to **80a2bac**, and each row below names its own. Most had this check's [changes to the judge](test-changes.md#known-failures-hide-no-new-ones) on top.
**No run lost a confirmed write, or had a snapshot that lacked one or changed.** These went wrong:

- **Snapshots held part of a `writev`** in many runs with `--wide`, always one made through the mount in a container. That is [what is left of a known bug](bug-mount-write-cut-in-half.md).
- **All changes through the mount in a container stalled for 5 s at a time** in runs 1 and 30, so that removing a tree took 20 s. That was [a new bug](fixed/bug-mount-change-waits-for-the-top-that-it-has-locked.md), which came with a fix, and is fixed.
  Runs 31 and 12 provoked it as run 30 did, and no longer had it.
- **`..` from a moved directory gave ESTALE after 32 s** in run 11, in the container, and took 5.1 s in run 12. That too is [what is left of a known bug](fixed/bug-mount-dotdot-acts-in-old-parent.md).
- **On a nearly full cluster with 48 more writers, writes waited up to 225 s** for room or for ENOSPC in runs 2 and 36. No promise bounds that wait, so the judge allows it. It was [a bug](fixed/bug-queue-for-room-stretches-the-wait.md) all the same. Calls that write no data took 9 s at most.
- **The judge was wrong** in runs 22 and 25. It demanded snapshots whose requests had failed, and took a schedule's names to be unique though clocks were set back. [Without those mistakes](test-changes.md#known-failures-hide-no-new-ones), both records pass.

Of the 129 promises, 100 held and 29 were broken.

Every node was a process of its own, on one very busy machine. Runs 1 to 16 had eight cores to themselves, and shared the disk; all others had crowded cores. Each was run once.
A run's seed is 950000 plus its number, and numbers that are missing were never started. Nothing was run on separate machines, nor were the POSIX suites. Every kind of round was dealt at least once.

These are `realmfs torture`. `ALL` is `--crowds --tls --operator --harsh`, which puts three mounts under budgets, two of them with subtrees, and one as a render node.
With *remounts*, the kernel was made to drop each mount's unused names every 2 s. The report of run 1 had room for only ten torn writes, so its record was judged again: it has none of another kind.

| Run | Commit | Options | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|---|
| 1 | afa6f75 | `--duration 100s --wide ALL --metas 4` | 50 | 839 | 11: ten `writev`, one slow removal |
| 2 | afa6f75 | `--duration 100s ALL --rounds flood,full,slow-links`, which dealt `full` and `flood` | 2 | 1,617 | 0 |
| 4 | d5dc4c1 | `--duration 70s ALL --rounds hung-reads,bad-sector`, which dealt only `bad-sector` | 2 | 494 | 0 |
| 5 | d5dc4c1 | `--duration 90s ALL --rounds clients,long-storm,wake,fences`, which dealt all but `long-storm` | 26 | 407 | 0 |
| 6 | 5c0c359 | `--duration 75s --metas 6 ALL --wide --rounds one-crew,slow-links`, which dealt only `one-crew` | 1 | 221 | 0 |
| 7 | 5c0c359 | `--duration 45s --crowds --tls --operator --rounds slow-links` | 1 | 280 | 0 |
| 8 | 13a0b55 | `--duration 80s --wide ALL --metas 4 --rounds storm,grey,drain,full`, which dealt `storm` and `drain` | 33 | 370 | 0 |
| 9 | 13a0b55 | `--duration 95s --crowds --tls --operator --rounds hung-store,full-newcomers` | 3 | 864 | 0 |
| 10 | c29e231 | `--duration 55s ALL --rounds hung-reads` | 1 | 439 | 0 |
| 11 | c29e231 | `--duration 60s ALL --wide --rounds full,flapping,new-shard` | 28 | 216 | 2: one `writev`, one `..` |
| 12 | 4f121d2 | `--duration 70s --wide ALL --metas 4`; remounts | 12 | 374 | 8: seven `writev`, one slow `..` |
| 13 | 4f121d2 | `--duration 60s --metas 6 ALL --wide --rounds forced-recovery,crew-outage` | 15 | 160 | 4: `writev` |
| 14 | 4f121d2 | `--duration 100s ALL --rounds long-storm,sick` | 50 | 694 | 0 |
| 15 | ef156b4 | `--duration 45s --wide ALL --metas 4 --rounds storm,full,wake` | 26 | 313 | 0 |
| 16 | 80a2bac | `--duration 30s --wide ALL --metas 4 --rounds storm,wake` | 29 | 281 | 8: `writev` |
| 22 | afa6f75 | `--duration 80s --metas 6 --crowds --wide --rounds forced-recovery` | 27 | 219 | 8: the judge's |
| 25 | d5dc4c1 | `--duration 80s --tls --operator --harsh --rounds storm,rolling,wake`, which dealt no `rolling`; wrong clocks | 47 | 340 | 10: the judge's |
| 26 | d5dc4c1 | `--duration 70s --metas 6 ALL --rounds forced-recovery,crew-outage` | 15 | 138 | 0 |
| 28 | 5c0c359 | `--duration 80s ALL --wide --disk-cache --rounds blackout,hard-case,early-mount,new-shard,stuck-drain`, which dealt all but `new-shard` | 8 | 305 | 6: `writev` |
| 30 | 5c0c359 | `--duration 26s --wide --rounds rolling`; remounts | 9 | 225 | 10: the stall |
| 31 | c3bb7fe | `--duration 26s --wide --rounds rolling`; remounts | 9 | 265 | 5: `writev` |
| 32 | 13a0b55 | `--duration 70s --metas 6 ALL --wide --rounds forced-recovery` | 18 | 192 | 0 |
| 33 | 13a0b55 | `--duration 80s --rounds long-outage` | 2 | 766 | 0 |
| 36 | c29e231 | `--duration 30s --crowds --tls --operator --rounds flood` | 1 | 1,833 | 0 |

These are of a second, black-box recorder that is not in this repository. It judges reads under leases, descriptors that stay open, large frames and writes, extended attributes and symbolic links.
Its faults pause, cut off, slow and kill nodes, and give servers old or empty disks.

| Run | Commit | Load, and special faults | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|--:|
| 20 | afa6f75 | 80 s of busy libraries and open descriptors, with budgets; split leaders and handovers | 22 | 93 | 0 |
| 21 | afa6f75 | 80 s of frames of up to 100 MiB and writes of up to 32 MiB, with budgets; power cuts, also of all servers | 21 | 396 | 0 |
| 23 | d5dc4c1 | 80 s of libraries with read leases; servers' clocks stop in every pause, and wall clocks are wrong | 25 | 177 | 0 |
| 24 | d5dc4c1 | 100 s of libraries without leases; mounts' clocks stop too, once for over 30 s | 22 | 145 | 0 |
| 27 | d5dc4c1 | 80 s of frames on 12 mounts with one credential, eleven of them at one address | 19 | 108 | 0 |
| 29 | 5c0c359 | 80 s on an ordinary user's mounts, which are away for nearly 30 s | 9 | 94 | 0 |
| 34 | 13a0b55 | 70 s of hot files on 12 stores and 12 mounts, with 1,203 reads through proxies | 17 | 36 | 0 |
| 35 | c29e231 | The same as 20, with read leases | 33 | 170 | 0 |
| 37 | 4f121d2 | The same as 23, for 70 s | 21 | 127 | 0 |
| 38 | 4f121d2 | The same as 21, for 70 s | 14 | 228 | 0 |
| 39 | ef156b4 | The same as 35, for 70 s | 27 | 107 | 0 |

For faults of clocks, realmfs was built with a Go runtime whose clocks another process can set. A wrong wall clock was up to ten years ahead or behind. A stopped clock showed nothing of a pause, and neither did its timers.
The kernel's clocks ran on. A mount with `--read-leases` kept a running clock, as [that option demands](../docs/semantics.md).

Runs 40 and 41 (afa6f75), 42 to 44 (d5dc4c1), 45 (13a0b55), 46 (c29e231), 47 to 49 (4f121d2), 53 (ef156b4), 54 (80a2bac) are of scripts that are not in this repository either. Each tries a few fixed cases of one promise on a small cluster, most of them while
servers are killed or paused, and checks the answers at once. None found a breach. Two use render nodes with a subtree. In one, 16 threads write, rename and link across shards, and each snapshot must be one cut through them all.
In the other, two mounts keep 1,200 removed files open, leased or locked for a minute.

Runs 51 (d5dc4c1) and 52 (4f121d2) sent the raw requests of 31 cases of `internal/lab/hostile` to real servers with TLS. Meanwhile metas were killed, stores were paused, and a mount saved and took snapshots, which were read at the end.
Neither found a breach. Two more tests need the simulated network, and were skipped. Run 50 (afa6f75) was a first try, which stopped at once since its clusters had the wrong number of shards.

## The check of 5028421 to ca0e63a

The checker wrote none of the code that the first runs met, at **5028421**. Later runs have the checker's own fixes of the two bugs below, or other fixes, and each row names its commit.
The runs marked F repeat the check after the fixes: most at **c30a865**. Two small fixes followed, so six runs were made at **44ed1c2**, and four at **ca0e63a**, which has the last fix.
**No run lost a confirmed write, or had a snapshot that lacked one or changed.** These went wrong:

- **An open descriptor read old bytes** in run 62, after a pause that its mount's clocks did not show. That is [a new bug](fixed/bug-paused-vm-reads-old-bytes.md), fixed for such reads and not for some attributes. The same seed then passed.
- **On a nearly full cluster, writes waited up to 254 s** for ENOSPC in run 21, where 90 s are documented. The judge allows that, but it was [a bug](fixed/bug-queue-for-room-stretches-the-wait.md), which is fixed.
- **Snapshots held part of a `writev`** in most runs with `--wide`, always one made through the mount in a container. [A marker](marker.md) now finds the end of such a write.
- **Calls broke the limits on delay** in runs 25, 52, 62, 73, 75, 101 and 103, on crowded cores. They took 5 to 8 s, or up to 22 s to read a whole tree. The machine's load was 160 to 490.
  On cores of their own, six of those seeds kept the limits. In run 101b two readings of a snapshot still took over 5 s, while all other calls were slower too. That points to the machine, and does not prove it.
- **Without read leases, reading whole trees was too slow** in runs 92, 121 and 121b, though they had cores of their own. It took 5 to 8 s, or 23 s beside faults, and twice the final reading did not end in its two minutes.
  Each step of a path [asks a server](fixed/bug-reads-paused-vm-mount.md) there. Run 121b lacks the fix for run 62, and was the slower one. Run F16 kept the limits without leases.
- **One listing of a schedule's snapshots took 36 s** in run F8. It began while its mount was cut off for 5 s, and that mount's other calls went on afterwards. Its answer was right.
  The mount's wall clock had been set back meanwhile. That is [a new bug](fixed/bug-clock-set-back-holds-a-call.md), which is fixed.
- **One read beside a paused proxy took 1.01 s** in run F36, where the script allows 1 s; the others took 0.51 s. By the code, a proxy that is also a member of the group is waited for twice. That was not confirmed.

Of the 129 [promises](../docs/promises.md), **99 held, 30 are broken, and 0 were not checked**. Of the 38 open or partly fixed bugs, 37 break a promise, whether or not a run showed it.
"Held" says only that those runs found no breach. They were short, and reading the code has found far more bugs than runs have.
The journal has [the check before this one](campaigns.md#the-check-of-afa6f75-to-80a2bac), and [larger ones](campaigns.md#the-check-of-c647eaf).

### The runs

Every node was a process of its own, on one very busy machine. Runs 1 to 5, 92 and 121, and those with a *b*, had eight cores to themselves, and shared the disk. The others had crowded cores.
A run's seed is 970000 plus its number, and a *b* marks a seed's second run. Of the missing numbers, 81 and 82 were experiments that the journal describes, two were stopped on purpose, and the rest were never started.
The F runs have the seed 980000 plus their number. They had eight cores each, shared with at most a script, and other work ran beside them. Four at c30a865 and one at 44ed1c2 were never started, for lack of time.
At c30a865, pjdfstest passed 8,798 of 8,798, and fsx and fsstress had no error, also beside snapshots and kills. Nothing was run on separate machines, nor were the planted bugs. Every kind of round was dealt at least once.

These are `realmfs torture`. *T* below stands for all of them that had no violation other than `writev`. `ALL` is `--crowds --tls --operator --harsh`, which puts three mounts under budgets, two of them with subtrees, and one as a render node.
With *remounts*, the kernel was made to drop each mount's unused names every 2 s. A report has room for ten violations of each rule.

| Run | Commit | Options | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|---|
| 1 | 5028421 | `--duration 60s --wide ALL --metas 4 --rounds storm,grey`, which dealt no `grey`; remounts | 14 | 221 | 10: `writev` |
| 2 | 5028421 | `--duration 55s --metas 6 ALL --wide --rounds forced-recovery,crew-outage` | 11 | 103 | 0 |
| 3 | 5028421 | `--duration 57s ALL --rounds clients` | 9 | 247 | 0 |
| 4 | 5028421 | `--duration 65s ALL --disk-cache --rounds blackout,hard-case,early-mount,new-shard` | 18 | 253 | 0 |
| 5 | 5028421 | `--duration 35s ALL --wide --rounds full,flapping` | 3 | 149 | 3: `writev` |
| 21 | 5028421 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 1,788 | 0 |
| 22 | 5028421 | `--duration 27s ALL --rounds drain` | 8 | 123 | 0 |
| 23 | 5028421 | `--duration 22s ALL --metas 4 --rounds meta-drain` | 10 | 77 | 0 |
| 24 | 5028421 | `--duration 92s --crowds --tls --operator --rounds hung-store` | 1 | 500 | 0 |
| 25 | 5028421 | `--duration 27s ALL --rounds bad-sector` | 1 | 289 | 9: slow calls |
| 25b | 3f5de49 | `--duration 27s ALL --rounds bad-sector` | 1 | 252 | 0 |
| 26 | 5028421 | `--duration 77s --rounds long-outage` | 2 | 340 | 0 |
| 71 | 2d22642 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 988 | 0 |
| 72 | 2d22642 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 1,126 | 0 |
| 73 | 2d22642 | `--duration 55s --wide --tls --operator --rounds rolling,stuck-drain`, which dealt no `stuck-drain`; remounts | 9 | 207 | 11: one `writev`, ten slow calls |
| 73b | 3f5de49 | `--duration 55s --wide --tls --operator --rounds rolling,stuck-drain`, which dealt no `stuck-drain`; remounts | 9 | 197 | 4: `writev` |
| 74 | 2d22642 | `--duration 50s --tls --operator --harsh --rounds wake,fences`; wrong clocks | 23 | 142 | 0 |
| 75 | 2d22642 | `--duration 47s ALL --rounds long-storm` | 50 | 316 | 6: slow calls |
| 75b | 3f5de49 | `--duration 47s ALL --rounds long-storm` | 50 | 334 | 0 |
| 92 | 3f5de49 | `--duration 50s --wide --no-read-leases --rounds storm,blackout,hard-case,full`, which dealt no `hard-case` or `full` | 32 | 168 | 14: seven `writev`, six slow readings of trees, and the final reading |
| 101 | 3f5de49 | `--duration 47s --metas 6 ALL --wide --rounds one-crew` | 1 | 97 | 13: three `writev`, ten slow calls |
| 101b | 3f5de49 | `--duration 47s --metas 6 ALL --wide --rounds one-crew` | 1 | 128 | 5: three `writev`, two slow readings of trees |
| 102 | 3f5de49 | `--duration 38s --crowds --tls --operator --rounds slow-links` | 1 | 162 | 0 |
| 103 | 3f5de49 | `--duration 52s ALL --rounds hung-reads` | 1 | 291 | 10: slow calls |
| 103b | 3f5de49 | `--duration 52s ALL --rounds hung-reads` | 1 | 393 | 0 |
| 104 | 3f5de49 | `--duration 22s --crowds --tls --operator --rounds full-newcomers` | 1 | 162 | 0 |
| 105 | 3f5de49 | `--duration 47s ALL --rounds sick` | 2 | 262 | 0 |
| 106 | 3f5de49 | `--duration 45s --metas 6 --crowds --rounds forced-recovery,hard-case`, which dealt no `forced-recovery`; wrong clocks | 6 | 154 | 0 |
| 107 | 3f5de49 | `--duration 50s ALL --metas 4 --rounds storm,grey,blackout`, which dealt no `grey` or `blackout` | 25 | 362 | 0 |
| 111 | 3f5de49 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 966 | 0 |
| 121 | 3f5de49 | `--duration 40s --no-read-leases` | 5 | 86 | 2: slow readings of the final tree |
| 121b | 2d22642 | `--duration 40s --no-read-leases` | 5 | 149 | 3: two such, and the final reading |
| 131 | 3d41e69 | `--duration 40s ALL --rounds grey` | 40 | 195 | 0 |
| 132 | 3d41e69 | `--duration 22s --tls --operator --rounds stuck-drain` | 1 | 118 | 0 |
| 133 | 3d41e69 | `--duration 45s --metas 6 --crowds --rounds forced-recovery`; wrong clocks | 9 | 102 | 0 |
| F1 | c30a865 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 1,140 | 0 |
| F2 | c30a865 | `--duration 60s --wide ALL --metas 4 --rounds storm`; remounts | 32 | 485 | 5: `writev` |
| F3 | c30a865 | `--duration 55s --metas 6 ALL --wide --rounds forced-recovery,crew-outage` | 12 | 141 | 2: `writev` |
| F5 | c30a865 | `--duration 65s ALL --disk-cache --rounds blackout,hard-case,early-mount,new-shard`, which dealt no `early-mount` | 22 | 317 | 0 |
| F6 | c30a865 | `--duration 57s ALL --rounds clients` | 11 | 323 | 0 |
| F8 | c30a865 | `--duration 50s --tls --operator --harsh --rounds wake,fences`; wrong clocks | 19 | 329 | 1: one slow listing |
| F9 | c30a865 | `--duration 27s ALL --rounds drain` | 13 | 154 | 0 |
| F10 | c30a865 | `--duration 35s ALL --wide --rounds full,flapping` | 3 | 287 | 4: `writev` |
| F12 | c30a865 | `--duration 40s ALL --rounds grey` | 41 | 223 | 0 |
| F13 | c30a865 | `--duration 22s ALL --metas 4 --rounds meta-drain` | 10 | 193 | 0 |
| F14 | c30a865 | `--duration 27s --wide --tls --operator --rounds rolling`; remounts | 9 | 306 | 0 |
| F16 | c30a865 | `--duration 50s --wide --no-read-leases --rounds storm,blackout,hard-case,full`, which dealt no `blackout` or `hard-case` | 27 | 221 | 3: `writev` |
| F17 | c30a865 | `--duration 92s --crowds --tls --operator --rounds hung-store` | 1 | 630 | 0 |
| F18 | c30a865 | `--duration 27s ALL --rounds bad-sector` | 1 | 282 | 0 |
| F19 | c30a865 | `--duration 47s --metas 6 ALL --wide --rounds one-crew` | 1 | 206 | 2: `writev` |
| F22 | c30a865 | `--duration 38s --crowds --tls --operator --rounds slow-links` | 1 | 302 | 0 |
| F23 | c30a865 | `--duration 52s ALL --rounds hung-reads` | 1 | 368 | 0 |
| F24 | c30a865 | `--duration 47s ALL --rounds long-storm` | 42 | 255 | 0 |
| F25 | c30a865 | `--duration 77s --rounds long-outage` | 2 | 680 | 0 |
| F28 | c30a865 | `--duration 22s --tls --operator --rounds stuck-drain` | 1 | 188 | 0 |
| F101 | 44ed1c2 | `--duration 22s --crowds --tls --operator --rounds flood` | 1 | 807 | 0 |
| F102 | 44ed1c2 | `--duration 35s ALL --wide --rounds full,flapping` | 3 | 181 | 5: `writev` |
| F103 | 44ed1c2 | `--duration 50s --tls --operator --harsh --rounds wake,fences`; wrong clocks | 31 | 250 | 0 |
| F104 | 44ed1c2 | `--duration 22s --crowds --tls --operator --rounds full-newcomers` | 1 | 222 | 0 |
| F201 | ca0e63a | `--duration 50s --tls --operator --harsh --rounds wake,fences`; wrong clocks | 22 | 314 | 0 |

These, *B* below, are of a second, black-box recorder that is not in this repository. It judges reads under leases, descriptors that stay open, large frames and writes, extended attributes and symbolic links.
For 45 to 60 s, its faults pause, cut off, slow and kill nodes, and give servers old or empty disks.

| Run | Commit | Load, and special faults | Faults | Snapshots | Violations |
|--:|---|---|--:|--:|---|
| 42 | 5028421 | Busy libraries and open descriptors, with leases and budgets; split leaders and handovers | 17 | 71 | 0 |
| 43 | 5028421 | Frames of up to 100 MiB and writes of up to 32 MiB, with budgets; power cuts | 13 | 84 | 0 |
| 48 | 5028421 | Hot files on 12 stores and 12 mounts | 14 | 15 | 0 |
| 51 | 5028421 | Libraries on an ordinary user's mounts | 8 | 73 | 0 |
| 52 | 5028421 | Frames on 12 mounts with one credential, eleven of them at one address | 8 | 16 | 3: slow readings of trees |
| 52b | 3f5de49 | Frames on 12 mounts with one credential, eleven of them at one address | 19 | 84 | 0 |
| 61 | 5028421 | Libraries with leases; servers' clocks stop in every pause, and wall clocks are wrong | 20 | 101 | 0 |
| 62 | 5028421 | Libraries without leases; mounts' clocks stop too | 4 | 101 | 2: old bytes, and a slow reading of a tree |
| 62b | 3f5de49 | Libraries without leases; mounts' clocks stop too | 4 | 175 | 0 |
| 151 | 4501dfd | Busy libraries and open descriptors, with leases and budgets; split leaders and handovers | 21 | 90 | 0 |
| F4 | c30a865 | Busy libraries and open descriptors, with leases and budgets; split leaders and handovers | 29 | 138 | 0 |
| F7 | c30a865 | Frames of up to 100 MiB and writes of up to 32 MiB, with budgets; power cuts | 15 | 389 | 0 |
| F11 | c30a865 | Libraries without leases; mounts' clocks stop too | 13 | 86 | 0 |
| F15 | c30a865 | Libraries with leases; servers' clocks stop in every pause, and wall clocks are wrong | 19 | 142 | 0 |
| F20 | c30a865 | Hot files on 12 stores and 12 mounts | 17 | 25 | 0 |
| F21 | c30a865 | Libraries on an ordinary user's mounts | 5 | 93 | 0 |
| F105 | 44ed1c2 | Busy libraries and open descriptors, with leases and budgets; split leaders and handovers | 22 | 114 | 0 |
| F202 | ca0e63a | Libraries with leases; servers' clocks stop in every pause, and wall clocks are wrong | 18 | 128 | 0 |
| F203 | ca0e63a | Busy libraries and open descriptors, with leases and budgets; split leaders and handovers | 25 | 120 | 0 |

For faults of clocks, realmfs was built with a Go runtime whose clocks another process can set. A wrong wall clock was up to ten years ahead or behind. A stopped clock showed nothing of a pause, and neither did its timers.
The kernel's clocks ran on. A mount with `--read-leases` kept a running clock, as [that option demands](../docs/semantics.md).

The rest are of scripts that are not in this repository either. Each tries a few fixed cases of a promise on a small cluster, most of them while servers are killed or paused, and checks the answers at once.
The hostile cases send the raw requests of `internal/lab/hostile` to real servers with TLS. Meanwhile metas are killed, stores are paused, and a mount saves and takes snapshots, which are read at the end.

| Run | Commit | Promises tried | Faults | Violations |
|--:|---|---|--:|---|
| 41 | 5028421 | S4 S26 S30 S40 S45 S47 O1 T10 T14 V5 V6 V7 V8 Y8 | 94 | 0 |
| 44 | 5028421 | B3 A2 A9 A13 O1 O19 O22 T7 T12 | 66 | 0 |
| 45 | 5028421 | S12 S19 S23 S37 A10 O1 O5 O13 O14 T6 T9 Y10 | 43 | 0 |
| 46 | 5028421 | S15 S17 O1 Y6 | 122 | 0 |
| 47 | 5028421 | B11 O1 O10 O11 Y11 | 159 | 0 |
| 49 | 5028421 | S44 O1 O7 | 60 | 0 |
| 50 | 5028421 | O1 O6 O17 V3 Y9 | 42 | 0 |
| 63 | 5028421 | A4 T1 T2 T3 T8, in 31 hostile cases | 350 | 0 |
| 134 | 3d41e69 | B3 A2 A9 A13 O1 O19 O22 T7 T12 | 66 | 0 |
| 152 | 4501dfd | B3 A2 A9 A13 O1 O19 O22 T7 T12 | 68 | 0 |
| F31 | c30a865 | A4 T1 T2 T3 T8, in 32 hostile cases | 358 | 0 |
| F32 | c30a865 | S4 S26 S30 S40 S45 S47 O1 T10 T14 V5 V6 V7 V8 Y8 | 102 | 0 |
| F33 | c30a865 | B3 A2 A9 A13 O1 O19 O22 T7 T12 | 66 | 0 |
| F34 | c30a865 | S12 S19 S23 S37 A10 O1 O5 O13 O14 T6 T9 Y10 | 41 | 0 |
| F35 | c30a865 | S15 S17 O1 Y6 | 118 | 0 |
| F36 | c30a865 | B11 O1 O10 Y11 | 47 | 1: a slow read beside a paused proxy |
| F37 | c30a865 | S44 O1 O7 | 44 | 0 |
| F38 | c30a865 | O1 O6 O17 V3 Y9 | 38 | 0 |
| F106 | 44ed1c2 | B11 O1 O10 O11 Y11 | 87 | 0 |
| F204 | ca0e63a | S15 S17 O1 Y6 | 112 | 0 |

That count was too kind. A run with a violation counted for no promise, so O11 "held" although run F36 broke it. Y3 and S36 were broken too.

### Planted and earlier bugs until then

The check before the latest ran six, at d5dc4c1 or later, and each was caught: `audit-forgets-at-restart`, `p5-fence-after-55s`, `p1-close-does-not-wait`, `store-never-clones`, `p4-store-does-not-sync` and `r16-leases-survive`.
All 26 were last caught three checks before that: eighteen at 5415fb6, a few commits before c647eaf, and eight at c647eaf. One of those eight, `p1-loss-is-silent`,
had been reported under other promises than P1 at 5415fb6, and its patch [was then made anew](test-changes.md#changes-that-came-with-the-write-logs-own-package).
[Earlier campaigns](campaigns.md#planted-bugs) show that a short run can miss one.

The rules of `--wide` and the newest rounds were run against releases that had their bugs:

| Commit | Seed | Options | Caught |
|---|--:|---|---|
| 34e1abb | 940009 | `torture load --wide` for 40 s, without faults | Zeros by path and through descriptors, parts of writes, and the old parent. A first run (940006), with readers that rested more, found no zeros. |
| 719a76f | 940001 | `--wide --rounds bad-sector,flapping` | Parts of a `writev`, the old parent, and a meta that stopped at every start |
| 719a76f | 940004 | `--rounds hung-reads` | Calls that waited for 32 s, and a fenced mount. In a first run (940002), before the round made old records, no read met the disk. |
| 719a76f | 940005 | `--rounds flood --store-disk 160` | ENOSPC 10 s after the flood, and three readings of over 5 s. Not the accepted writes that it can lose. |

That loss, a descriptor that lags, a size that never was and the four rules for roaming writers have been seen to fail only on hand-made histories, in the judge's tests.
`slow-links` and `one-crew` bring no rule of their own.

## The check of the release with du and mirrors

Somebody who wrote none of the product's code made it. Every seed was drawn at random, and every run until this was written is here: 49 runs of `torture` with 1,910 faults, of which 9 failed.
Each played its rounds once, on six cores of a busy machine with one disk. From seed 898147941 on, the whole test suite ran beside them, and other work shared those cores at times.
But for one line, the release has the Go code of 6043d391, which is that of a0771eef with one fix of `remount`. [scale.md](../docs/scale.md) has a run on separate machines, which broke the time limits too.

| Commit | Seed | Options | Rounds | Leases | Faults | Snapshots | Violations |
|---|--:|---|---|---|--:|--:|---|
| ed12dbfc | 949788231 | tls operator harsh wide scenarios tasks crowds | storm, leaders, fences | No | 45 | 178 | None |
| d2720945 | 534005669 | | flood | Yes | 1 | 1728 | None |
| d2720945 | 123960437 | features light | leaders, storm | Yes | 33 | 112 | The check's own bug: its new load crashed |
| d2720945 | 825705567 | tls operator harsh wide scenarios tasks crowds disk-cache | storm, leaders, wake, blackout | Yes | 40 | 301 | Y2: two readings of a tree took 10 s |
| d2720945 | 92741783 | | hung-store | No | 1 | 196 | None |
| d2720945 | 528958293 | features light | leaders, storm | Yes | 39 | 94 | None |
| d2720945 | 389157075 | | full-newcomers | Yes | 1 | 249 | None |
| d2720945 | 970034640 | tasks (stopped clocks) | leaders, wake, storm | No | 39 | 197 | None |
| d2720945 | 961159357 | features light | leaders, storm, blackout, wake, full, hard-case, fences | No | 60 | 188 | None |
| e6751f6a | 773850860 | | flood | No | 1 | 621 | None |
| e6751f6a | 926174466 | erasure | hung-store | Yes | 1 | 295 | None |
| 7d0d5490 | 47023868 | | full-newcomers | No | 1 | 115 | None |
| 7d0d5490 | 950451871 | kernel-cache scenarios tasks features | leaders, storm, wake | Yes | 43 | 300 | None |
| 7d0d5490 | 878226406 | tls operator features light erasure | rolling, backups, forced-recovery, clients | Yes | 35 | 166 | The check's own mistake: the recovery expired the backup, as documented |
| 42f365af | 306945241 | wide scenarios tasks harsh | flapping, clients | Yes | 12 | 351 | None |
| 42f365af | 963935871 | site wide | leaders, storm, wake | Yes | 44 | 270 | Y2: at 70 ms, reading or removing a tree took up to 21 s |
| 55d5ad7f | 64972857 | wide scenarios features | storm, blackout, hard-case, leaders | No | 40 | 191 | None |
| 55d5ad7f | 550009085 | scenarios tasks harsh | remount-kills, remount-kills | Yes | 90 | 242 | None |
| e4c50349 | 335227483 | light scenarios tasks features tls operator erasure | remount, remount-faults | Yes | 87 | 94 | None |
| e4c50349 | 847899765 | wide harsh scenarios | remount-faults, storm, remount-faults | No | 89 | 187 | None |
| e4c50349 | 115779363 | tls light scenarios features tasks | remount-kills, backups, clients | No | 88 | 107 | None |
| e4c50349 | 649138822 | metas 6 scenarios features | one-crew, forced-recovery, crew-outage | Yes | 5 | 214 | None |
| 09d630d6 | 418816823 | kernel-cache light scenarios tasks features | remount-kills, remount-faults | Yes | 101 | 66 | None |
| 55d5ad7f | 37788802 | light scenarios features old-release | upgrade | No | 36 | 84 | None |
| 09d630d6 | 26400320 | light scenarios features erasure | full, flood, full, blackout | Yes | 4 | 356 | None |
| 91e50caa | 669200034 | wide scenarios tasks | leaders, leaders, wake | No | 54 | 242 | None |
| 91e50caa | 588359673 | tls operator harsh metas 4 light scenarios | drain, meta-drain, grey, new-shard, early-mount | No | 45 | 111 | None |
| 91e50caa | 898147941 | tls operator harsh wide scenarios crowds | sick, rolling | No | 11 | 250 | O3 Y1 Y2: readings of trees took up to 22 s, and renames and `..` up to 7 s |
| 91e50caa | 635517613 | light scenarios features | long-outage, flapping | Yes | 3 | 220 | None |
| 91e50caa | 503313385 | light scenarios tasks | hung-reads, bad-sector, slow-links | No | 3 | 189 | None |
| 91e50caa | 83737545 | light scenarios tasks features disk-cache | long-storm, stuck-drain, hard-case | Yes | 43 | 180 | None |
| 91e50caa | 690669292 | wide (stopped clocks) | leaders, leaders, storm | No | 64 | 223 | None |
| 91e50caa | 10388507 | tls operator harsh wide scenarios crowds | clients, wake | No | 14 | 155 | Y2: readings of trees took up to 9 s |
| 91e50caa | 33487134 | wide scenarios | clients | No | 10 | 160 | None |
| 905a51e5 | 147011616 | light scenarios tasks crowds | storm, blackout, leaders | Yes | 33 | 83 | None |
| 905a51e5 | 624457579 | wide crowds | storm, full | Yes | 12 | 183 | None |
| a0771eef | 391594428 | light scenarios tasks features | leaders, blackout, wake, hard-case, fences | No | 45 | 114 | None |
| a0771eef | 965016661 | tls operator harsh wide scenarios crowds disk-cache | storm, blackout, leaders, hard-case | Yes | 41 | 294 | None |
| a0771eef | 748727132 | tls operator harsh wide scenarios crowds erasure | storm, blackout, drain | No | 24 | 124 | None |
| a0771eef | 268783543 | light scenarios tasks features tls | leaders, remount, remount-faults, remount-kills, fences | Yes | 63 | 254 | O19 O33: a remount was refused with no fault |
| a0771eef | 48835829 | light scenarios tasks features tls operator metas 6 | forced-recovery, crew-outage, rolling, backups | No | 28 | 73 | None |
| a0771eef | 70939634 | light scenarios tasks features | remount | Yes | 8 | 61 | O19 O33: the same |
| a0771eef | 977681693 | wide scenarios tasks | clients, full, flapping | Yes | 14 | 354 | None |
| a0771eef | 179545841 | light scenarios tasks features | clients, remount, remount-kills, full | No | 114 | 231 | None |
| a0771eef | 359907315 | light scenarios tasks features erasure tls operator harsh metas 4 | meta-drain, grey, new-shard, early-mount, backups | Yes | 49 | 110 | None |
| 6043d391 | 268783543 again | light scenarios tasks features tls | leaders, remount, remount-faults, remount-kills, fences | Yes | 172 | 214 | M1 O18 O33 S18 T5: a mirror took its destination for changed |
| 6043d391 | 70939634 again | light scenarios tasks features | remount | Yes | 26 | 50 | None |
| 6043d391 | 729674511 | light scenarios tasks features | remount, storm, blackout | No | 56 | 67 | None |
| 6043d391 | 627750460 | kernel-cache scenarios tasks features | leaders, storm, wake | Yes | 42 | 300 | None |

In 825705567 and 898147941 nothing stalled. The cores were full, and the median call took 30 to 100 ms. Renames between directories also queue for one lock in the kernel.
In 268783543 the old program served on, and no call failed. By reading, a mirror that is killed between a diff and its fetch leaves the result in the mount for a minute, and a remount waited for that.
c6689570 ends that wait after 10 s. Both seeds were then played again, and no remount was refused without a fault.

**One of those two found something else, which is open.** A mirror sent two snapshots, and refused the third because "the destination has files or changes that did not come from the source". Nobody else had written there.
Its mount was remounted just as it finished the second copy, a few seconds after two faults of leaders. A guess is that a file's mark as open or unfinished differed between that copy and the live tree.
The scenario ended there, so it did not read the copies, or try the mirror again. 465 runs of a mirror beside remounts alone did not show it.
A copy now waits for its receiver's closes. Without that wait, the late close in `TestOthersAtADestination` stops the next transfer. That fits the guess, but does not prove that it was the cause here.

One more run never began, since its program had not been built.

### Thirty mounts on one address

The load that [broke T5](fixed/bug-paced-calls-starve.md) was repeated on 7d0d5490 with an outside recorder: TLS, leases, 200 s and 32 faults (seed 216747436). No call failed, and no answer was wrong.
But 8 calls took over 5 s before any fault, and 13 over 20 s: a write 27 s, and a read 36 s. The longest `stat` took 2.4 s. A first try (99719636) founded no cluster, since that recorder made no file `FOUND`.

### Outside suites, and an old kernel

| What | Commit | Result |
|---|---|---|
| pjdfstest, fsx and fsstress, also beside snapshots and kills: without leases, with them, and with `--kernel-cache` | d2720945 | Each time 8,798 of 8,798 passed, with no error in 55,800 operations of fsx and 3,840 of fsstress. |
| The same, without leases and with them | a0771eef | The same |
| On Linux 6.1, the tests of moved directories | e6751f6a | Passed |
| On Linux 6.1, those of appends, mappings, the page cache and `remount` | e4c50349 | Passed. The fix of reads into mappings needs Linux 6.11. |

### Planted bugs

All 134 applied, built and were run: 38 of `torture`, and 96 of tests. 129 were caught by their own rule or test at the first try.

| Missed at first | Why | Then |
|---|---|---|
| `coding-piece-and-copy-have-one-name`, `granted-once-the-caller-gives-up` | Their tests do not meet the bug in every run. | Caught in 5 of 5 and 4 of 5 more runs |
| `new-owner-is-not-shown`, twice | In one `wake` round, no answer about an owner was judged. | Caught with `rolling` |
| `purge-overlooks-a-hold` | It showed as an ENOENT that no fault explains, which its header did not name. | Caught with that header |
| `p1-snapshot-takes-effect-late`, twice | Both runs failed, but only for a deleted snapshot that was still listed. Clients pass on the newest position that they have seen (R3), which probably hides a late shard. | Caught once with one cluster, and not with eight times the delay |

So the check of B2 can fail, but it is not sharp. A scenario that changes a mode straight after each snapshot (3947016f) did not catch that bug at all, and was taken out again.

### Has a promise weakened?

Against 5a6ff27, no row of docs/promises.md has gone, and V1 is stronger. O4, O15, O19, V6, V7, T6 and Y6 changed as planned, each with its line in the changelog.

- **A3 is weaker too, which was not planned:** a backup now keeps old versions, as a snapshot does. That is the change to Y6 and V6 seen from the design, and without a backup nothing differs. It is sound, and the changelog names it.
- **Two limits are new,** and each comes only with its option: old answers after a pause under `--kernel-cache`, and a stripe that a forced recovery forgets.
- **Four open bugs became limits:** `..` after a move, appends, reads into mappings, and a restart beside a dead meta. The first three are narrower. All still count against their promises, and a read into a mapping can still be lost in silence.

### Fresh seeds

The 21 simulations ran 10,960 fresh seeds, and none failed: 560 to 600 each, but 280 for coded backups, coded recoveries, store changes, absences and nearly full stores.
They followed the code from d2720945 to 6043d391, and about half ran on the last. The aim was 2,000 each, which takes about 40 core-hours.

Thirteen more runs of `torture` followed on 6043d391. One failed: in 81049833, without leases, readings of trees took 5 to 9 s (Y2).
After them, the archived log got a newer format of pebble's tables. The writers of the old one share a pool of channels, which now and then crashed a test that ran two simulated clocks.
