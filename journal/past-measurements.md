# Past measurements

These runs are of earlier commits, newest first. [docs/performance.md](../docs/performance.md) says how to measure today's.
The commands are those of their time: `scripts/compare` then ran only realmfs and CephFS, always with `--fsync`, and `AGAINST` was a bare commit.

## What the fixes since 34e1abb cost

Unless they name a later commit, the figures in the other sections are from before these fixes. Here `34e1abb` and `bd3ce5b` took turns, three runs each, on loopback on a
quiet virtual machine of 32 cores, through FUSE and with fsync. Both had read leases, except in the last two rows. Each cell has every run, the worst in bold.

| | `34e1abb` | `bd3ce5b` |
|---|--:|--:|
| p99 save in the main job, 20 s on four mounts, ms | **24.6**, 20.5, 18.7 | **27.3**, 24.8, 25.1 |
| p50 snapshot in that job, ms | **6.1**, 6.0, 5.4 | **8.3**, 7.8, 7.3 |
| First render task, ms | **475**, 445, 385 | 589, **698**, 554 |
| Second render task, ms | **227**, 200, 191 | 335, 418, **449** |
| Writing 1,000 MiB, MB/s | **556**, 610, 635 | **539**, 553, 568 |
| Writing 100 MiB, 4 KiB at a time, MB/s | **75**, 107, 77 | 32, **27**, 31 |
| Reading the 1,000 MiB on another mount, MB/s | **304**, 863, 888 | 1,300, **1,200**, 1,400 |
| Reading 200 MiB again, 1 MiB at a time, MB/s | **9,500**, 9,500, 10,100 | 1,400, 1,500, **1,300** |
| The same, 4 KiB at a time, MB/s | 2,900, **2,800**, 3,900 | 119, 122, **106** |
| First render task with a virtual machine's defaults, ms | **388**, 351, 376 | 7,515, **7,741**, 7,321 |
| Second render task with those, ms | **232**, 214, 204 | 7,594, 7,421, **7,942** |

Four costs are large:

- Live files are [read past the kernel's cache](bug-check-read-beside-overwrite-gives-zeros.md), so each `read` is a request to the mount.
- A virtual machine [takes no read leases](fixed/bug-reads-paused-vm-mount.md) unless it is given `--read-leases`, so a task makes about 10,500 calls, in place of 327 and then 10.
  Since these runs, [each `read` and `fstat` of a live file asks a server there too](fixed/bug-paused-vm-reads-old-bytes.md), which made small reads eight times slower.
- The measured build looked in procfs at each write, which is the likely reason why its small writes are three to five times slower. [A marker](marker.md) has replaced that.
- The kernel [asks about each directory on a path twice](fixed/bug-mount-dotdot-acts-in-old-parent.md), so that `..` is right. That is the likely reason why a second task takes twice as long.

With TLS, and half of the main job under a render credential's budgets, `34e1abb` and `4f121d2` took turns in the same way. These are the last two phases of [the hostile scenario](#beside-a-hostile-client).
They show all the fixes together, and the accounting was not measured apart.

| | `34e1abb` | `4f121d2` |
|---|--:|--:|
| p50 save with no flood, ms | 16.7, 15.8, **17.2** | **19.6**, 17.7, 17.2 |
| p99 save with no flood, ms | 37.0, 34.6, **40.2** | **53.8**, 47.6, 46.9 |
| p99 save beside every flood at once, ms | 40.2, 41.0, **80.5** | 44.5, **47.8**, 43.9 |

A launch was timed in the same way, with 200 mounts on one render credential and one address, all on the servers' machine. In the first two rows each mount reads the same 260 files of 16 KiB and saves one, all at once.
The last two are `realmfs bench --scenario launch`, whose mounts take turns. A limit of 200 s on that command ended its second round at `85a8183` after about 145 of the 200 tasks.
No call failed and no mount was fenced, and [the budgets refuse such a launch nothing](bug-security-one-machine-fences-its-credential.md). These too are all the fixes together, so they only bound what the accounting costs.

| | `34e1abb` | `85a8183` |
|---|--:|--:|
| All at once, until the last has finished, s | **3.1**, 2.2, 2.2 | **3.7**, 3.5, 3.4 |
| The same again, s | **1.1**, 0.9, 1.0 | **2.4**, 2.1, 2.1 |
| p50 first task, ms | **579**, 439, 391 | 600, 631, **647** |
| p50 second task, ms | **237**, 207, 220 | **425**, 413, 400 |

## From a client with one link

Loopback hides that a render node has one link. `scripts/capped-link` puts each system's client in a network namespace of its
own, behind a `tc tbf` cap. The servers share one machine and one disk, and the link adds no delay. These are three runs each on a
quiet machine with 32 cores, through FUSE, with fsync and without TLS. "Before" is `197ca94`, whose client sent all three copies,
and "now" is `1ffb6ae`, which [forwards](../docs/architecture.md#forwarding). A burst is 16 frames of 2 MiB at once, seven times.

| | Link | Before | Now | CephFS | Target | |
|---|---|--:|--:|--:|--:|---|
| One stream, MB/s | 1 Gbit/s | 40, 40, 40 | 118, 117, 119 | 116 | 112.5 | met |
| | 10 Gbit/s | 373, 379, 367 | 557, 493, 563 | 279 | 1,125 | **missed** |
| | no cap | 570, 539, 597 | 538, 517, 589 | 295 | | |
| A 24 MiB frame, ms | 1 Gbit/s | 630, 618, 641 | 222, 226, 223 | 266 | 250 | met |
| | 10 Gbit/s | 77, 76, 82 | 59, 66, 54 | 126 | | |
| p99 save in a burst, ms | 1 Gbit/s | 888, 855, 860 | 336, 332, 326 | 313 | a third of CephFS's | **missed** |
| | 10 Gbit/s | 150, 147, 156 | 126, 136, 127 | 130 | | |
| | no cap | 107, 109, 122 | 119, 134, 118 | 129 | a fifth | **missed** |
| Bytes sent for each saved, with headers | all | 3.14 to 3.17 | 1.05 | 1.05 to 1.07 | 1.1 | met |

CephFS's column is one run on another, busy machine. The burst alone needs 282 ms of a 1 Gbit/s link, so no system that sends its
bytes can take a third of CephFS's time there. At 10 Gbit/s the link is not the limit: the stream is no faster without the cap.

We repeated the 1 Gbit/s rows at `c647eaf`, with both systems taking turns on one quiet machine:

| | realmfs | CephFS |
|---|--:|--:|
| One stream, MB/s | 118, 119, 118 | 117, 117, 117 |
| A 24 MiB frame, ms | 231, 229, 230 | 269, 268, 265 |
| p99 save in a burst, ms | 330, 328, 328 | 302, 411, 320 |

CephFS differs in three ways. It has one MDS. It waits for three copies, where realmfs waits for two. And it runs through ceph-fuse:
its kernel client is not measured. The table has not been repeated on separate machines.
[The journal](forwarding.md#what-it-costs) has what forwarding costs.

## A render task

    realmfs bench --scenario launch --fsync /mnt/publisher /mnt/node

A task looks for 60 libraries along a search path of 30 directories, which makes 870 misses. It reads them and 200 textures nine names deep,
lists 200 frames and saves one. Every file has 16 KiB, and every answer is checked. The second task follows on the same mount after 3 s.

We measured the changes of `b95c49a` beside `d6cd3c2`, which has no read leases, and CephFS 16.2.15 with ceph-fuse. The three took turns, without TLS.
All servers were on one virtual machine of 8 cores. The clients were on three of 4 cores, 2.3 to 2.8 ms away, or on the servers' machine.
The machines' speeds differ. Times are medians in seconds with their range, of seven runs over the network and three on loopback.

| | realmfs | CephFS | `d6cd3c2` | Ratio to CephFS | Target | |
|---|--:|--:|--:|--:|--:|---|
| First task, 2 ms away | 1.15 (1.00–1.24) | 6.42 (5.81–7.02) | 5.65 (5.15–6.40) | 0.18 | 0.33 | met |
| Second task, 2 ms away | 0.48 (0.45–0.54) | 3.34 (3.21–3.60) | 4.40 (3.71–4.60) | 0.14 | 0.1 | **missed** |
| First task, loopback | 0.61 (0.56–0.69) | 2.63 (2.47–2.68) | 0.80 (0.78–1.10) | 0.23 | | |
| Second task, loopback | 0.43 (0.38–0.45) | 1.35 (1.34–1.42) | 0.64 (0.58–1.08) | 0.32 | 0.2 | **missed** |
| Calls to servers, first task | 329 to 332 | | | | | |
| Calls to servers, second task | 12 to 17 | | | | 20 | met |

Of the first task's calls, 260 read data and 57 read metadata. The second task is bound by FUSE: the kernel [caches no live name](no-names-in-the-kernel.md),
so it sends the mount about 8,300 requests. On a local disk a task takes 0.01 to 0.02 s.
These figures are from before live files were read past the kernel's cache, [which made a warm task slower](bug-check-read-beside-overwrite-gives-zeros.md).

**Other programs**, 2 ms away. Each cell has a first and a second run on one mount. Each system ran once, on a machine of its own.

| | realmfs, s | Its calls | CephFS, s | `d6cd3c2`, s |
|---|--:|--:|--:|--:|
| Python imports nine packages of its standard library | 1.59, 0.68 | 431, 9 | 3.64, 1.44 | 3.57, 2.78 |
| `git status` in a copy of this project's sources | 0.54, 0.27 | 116, 4 | 4.33, 1.20 | 3.41, 3.03 |
| `rsync -n` against a copy of that library | 0.49, 0.19 | 119, 5 | 4.55, 0.37 | 4.49, 4.31 |

In another test a scene of 200 files was read over and over for 10 s, while another client replaced one of them five times. Our reader made 94 passes
with 155 calls in all, and a publish took 33 to 57 ms. CephFS made 19 passes, and a publish took 21 to 1,234 ms. `d6cd3c2` made 8 passes. None gave a stale answer.
After each publish the reader fetches the directory's whole page again, and **not only what changed**.

**A snapshot of 50,000 files** in 111 directories, on loopback. The target is one call to a shard for each 100 names and one for each directory, so 611, and none the second time.

| Calls to shards, without polls | First time | Second time |
|---|--:|--:|
| Walking it with `find` | 117 | 5 |
| Reading every file | 311 | 155 |

The first is met and the second is **missed**. Nothing inside the snapshot is fetched again. Those calls keep the live path to `.snap` fresh, and
they grow with time and not with names: the second reading took 17 s on a busy machine.

**On loopback, the main job's saves are about a tenth slower than at `d6cd3c2`**, and the target was no worse. These are four runs of 20 s each, in turn, on a quiet
machine with 32 cores, with four mounts and fsync. Times are in ms.

| | `d6cd3c2` | `4202f88` |
|---|--:|--:|
| p99 save | 20.9, 17.4, 18.6, 18.5 | 21.0, 18.6, 20.4, 20.7 |
| p50 save | 9.0, 8.7, 9.2, 9.7 | 10.1, 9.7, 10.1, 10.4 |
| p50 read of an asset | 1.6, 1.5, 1.6, 1.7 | 0.8, 0.7, 0.7, 0.8 |
| Servers' CPU for each save | 19.6, 19.1, 19.3, 20.8 | 18.0, 16.9, 17.6, 18.1 |

The saves of whole frames lost about 1 ms, and patches lost nothing. [Forwarding](forwarding.md#what-it-costs) alone costs
about that much, for a ping and a second hop, and on loopback it has nothing to gain. On eighteen noisier machines of 4 cores, the ratio of the p99 saves at `66a034b`
and `d6cd3c2` ran from 0.46 to 1.97, with a median of 0.99. An earlier set of seven pairs, in which the newer code always ran first, had a median of 1.36.

[A past run](past-runs-at-scale.md#a-job-on-4000-mounts) has the same task on 4,000 mounts at once, and [the journal](job-launch.md) has what we changed.

## Against CephFS and the baseline

Commit `9d65fb2`, the one that [the fault check](../docs/reliability.md) covers, on a virtual machine with 32 cores (AMD EPYC)
and one disk, which ran nothing else. All three systems took turns, through FUSE, with 6 stores, on loopback without TLS,
and with fsync before each close. CephFS is Debian's 16.2.15 with ceph-fuse. The tag `baseline` (`00b31a2`) is the first
commit on which the main job ran, with nothing tuned.

Medians of three rounds, with their range; no run was left out or repeated. Times are in ms. A ratio is realmfs
over CephFS: that of the medians, and in brackets that of our worst round.

We ran the same set at `87803fc`, on another such machine. Its save path is the same, so **the two columns of ratios
differ by noise, not by progress**. A target counts as met only if the medians of both sets meet it.

| | realmfs | CephFS | baseline | Ratio | At `87803fc` | Target | |
|---|--:|--:|--:|--:|--:|--:|---|
| **Main job: p99 save** | **19.1** (18.8–21.8) | **191** (65.3–199) | 40.6 (39.1–52.5) | 0.10 (0.29) | 0.22 (0.36) | ≤ 0.2 | **met in one set of two** |
| p50 save | 9.20 (8.50–9.64) | 22.8 (21.3–23.1) | 17.5 (16.6–19.9) | 0.40 (0.42) | 0.45 (0.46) | | |
| p99.9 save | 21.4 (21.0–29.9) | 376 (112–429) | 53.1 (46.1–75.7) | 0.06 (0.19) | 0.13 (0.33) | | |
| longest save | 28.6 (22.5–41.1) | 384 (124–502) | 62.8 (57.7–91.2) | 0.07 (0.18) | 0.12 (0.30) | | |
| p99 snapshot request | 11.4 (10.7–18.3) | 65.1 (61.5–236) | 21.6 (20.8–31.9) | 0.18 (0.28) | 0.18 (0.26) | ≤ 0.33 | met |
| p99 read from a new snapshot | 12.1 (11.7–14.5) | 37.6 (29.9–114) | 19.6 (18.3–22.8) | 0.32 (0.39) | 0.36 (0.45) | | |
| p99 read of an asset | 6.77 (5.77–8.56) | 7.46 (7.30–8.04) | 13.0 (10.3–17.2) | 0.91 (1.06) | 0.88 (1.28) | | |
| wrong answers, of about 10,000 | 0 | 258 (245–264) | 0 | | 0 of ours | 0 | met |
| 64 KiB files a second | 5,905 (5,867–6,492) | 1,163 (1,160–1,261) | 2,083 (2,053–2,123) | 5.1 (5.0) | 4.0 (2.7) | ≥ 5 | **met in one set of two** |
| the same in one directory | 3,578 (3,439–3,726) | 853 (490–876) | 1,485 (644–1,595) | 4.2 (4.0) | 3.9 (3.6) | ≥ 5 | **missed** |
| Large frames, MiB/s | 710 (206–904) | 370 (240–625) | 325 (291–479) | 1.9 (0.33) | 2.2 (1.1) | ≥ 344 MiB/s | met, but see below |
| Server CPU per small file | 1.64 (1.47–1.73) | 5.97 (5.41–6.17) | 5.72 (5.68–5.74) | 0.27 (0.29) | 0.31 (0.37) | ≤ 0.2 | **missed** |
| Server CPU per GiB, s | 3.68 (3.08–4.27) | 6.54 (5.73–6.83) | 10.0 (9.67–10.3) | 0.56 (0.63) | 0.59 (0.67) | ≤ 0.5 | **missed** |
| p99 snapshot request, 20 a second, under load | 14.6 (14.2–32.0) | 306 and 2,703 | 26.6 (23.4–104) | 0.01 (0.05) | 0.06 (0.11) | ≤ 0.33 | met |
| the same, idle | 10.1 (7.72–23.9) | 82.9 and 186 | 17.7 (17.4–34.5) | 0.08 (0.13) | 0.09 (0.28) | | |
| p99 open and read of a hot asset | 6.25 (3.16–7.35) | 5.13 (3.85–11.1) | 6.87 (5.74–8.90) | 1.22 (1.22) | 0.75 (0.79) | ≤ 1 | **met in one set of two** |
| Cold read of a snapshot: p99 of a frame | 17.0 (11.7–19.2) | 23.0 (12.0–23.3) | 19.7 (11.6–25.7) | 0.74 (0.97) | 1.09 (1.09) | ≤ 1 | **met in one set of two** |
| p50 of a frame | 7.10 (4.88–8.86) | 12.3 (7.09–12.7) | 10.5 (7.53–11.9) | 0.58 (0.70) | 0.58 (0.69) | | |
| the whole sequence, MiB/s | 121 (103–173) | 35.5 (32.1–37.5) | 86.4 (77.9–122) | 3.4 (3.2) | 4.5 (4.5) | ≥ 1 | met |

- **The main ratio turns on CephFS's tail**, which varies far more than ours. The rounds gave 0.10, 0.29 and 0.11, and
  0.23, 0.36 and 0.14 at `87803fc`: three of six meet the target. In rounds 1 and 3 CephFS had one slow spell,
  in its first two seconds, which set its p99. [The journal](benchmark.md#earlier-comparisons) has the earlier sets.
- **CephFS has two results for `snapshot-latency`.** In round 1 an operation did not return in three minutes, which ends
  the run. We don't know why. Those two ratios use the mean of the other rounds; in round 3 all three systems were slow.
- **The disk is erratic** (see fio's figures below). The target for large frames is 80% of a third of what fio got
  in those rounds: 521, 344 and 142 MiB/s. Round 2 missed it, with 206 and a save of 6.7 s. At `87803fc` we had 595
  against 423. Against fio's best in either set, 4,031 and 3,190, we would miss it.
- The machine's host has other tenants. For each 100 s that our processors ran, they waited for it 0.5 s in the main job,
  8 s with small files, 36 s with large frames and 3 s in the rest.
- The runs are short. The main job has 2,100 saves, so its p99.9 is nearly its maximum. The p99 of snapshot
  requests rests on 90 to 200 of them, and that of the cold read on 300 frames.
- In each cold read CephFS stalled, for 3 to 5 s. That is most of its lower rate, and lies beyond its p99.
- The saves that run beside `hot-asset` had a p99 of 114 (54.8–114) with us, 153 (65.2–156) with CephFS and
  41.9 (38.5–70.7) with the baseline. We don't know why. On another machine of that size, three runs of
  ours gave 17 to 18, and the same with `GOMAXPROCS=32`.
- CephFS also gave 48 to 65 wrong answers in each run of `snapshot-latency` and `hot-asset`. Those that
  [we looked into](benchmark.md#wrong-guesses) were stale reads of a file that another mount holds open and
  has just patched and synced. realmfs gave none in any run. But for the one that hung, no operation failed on any system.

This is round 2 of the main job, in which our ratio was worst:

![p99 save over time, with the snapshots marked](figures/save-time.svg)

These are the commands that we ran, as root. Each needs a new directory, and starts its own clusters. The comments
give the MiB/s that fio got for one copy, before each round.

    export AGAINST=baseline SETTLE=2
    # 3,664  1,677  1,980
    scripts/compare DIR1 main
    # 2,097  3,931  4,031
    MOUNTS=16 scripts/compare DIR2 small-files one-directory -- --workers 256 --duration 5s --keep-files
    # 1,952  1,291  531
    MOUNTS=16 scripts/compare DIR3 large-frames -- --limit 3G --duration 10s
    # 1,664  2,419  1,355
    scripts/compare DIR4 snapshot-latency hot-asset cold-read -- --duration 8s --count 300

## With TLS, and without fsync

The main job at `87803fc`, on that set's machine, three times each on a fresh cluster. CPU is that of all processes,
mounts and reads included. The first two rows took turns, and the third followed. fio got 1,140 MiB/s before, and 970 after.

    scripts/tls-cost DIR5 --duration 20s
    MOUNTS=4 scripts/scenario DIR6 main --duration 20s --fsync=false

| ms | p50 save | p99 save | longest | CPU for each save |
|---|--:|--:|--:|--:|
| With fsync, no TLS | 11.8 (11.7–12.0) | 27.7 (26.2–28.0) | 35.2 (34.5–45.2) | 37.2 (36.8–37.3) |
| With fsync and TLS | 13.7 (13.0–14.2) | 29.4 (29.4–29.6) | 43.3 (41.7–44.7) | 42.9 (41.5–45.2) |
| No fsync, no TLS | 12.2 (11.1–12.9) | 27.1 (23.3–29.9) | 34.8 (34.6–44.5) | 38.1 (35.9–39.9) |

Leaving out fsync gains nothing, since our close waits for the disks anyway.

## Beside a hostile client

    realmfs up --dir DIR --tls --detach
    realmfs bench --dir DIR --scenario hostile --duration 8s

One render credential floods the servers from one address, in one way after another, and is revoked after each. The main job runs
beside it, half on the mounts and half on clients of the library that have an ordinary credential. The targets are that the p99 save at
most doubles, that nobody is fenced, and that every server refuses the credential within 5 s. These are three runs at `2b23c30`, on a
quiet machine with 32 cores.

| Flood | p99 save, ms | Over "before" | Revoking, s |
|---|--:|--:|--:|
| None, before | 26.3, 20.4, 21.8 |  |  |
| Headers without their bytes | 22.2, 24.9, 20.9 | 0.85, 1.22, 0.96 | 1.0, 0.7, 0.9 |
| Long lists | 20.6, 26.3, 20.5 | 0.78, 1.29, 0.94 | 0.7, 0.8, 0.8 |
| Commits | 24.4, 29.6, 21.4 | 0.93, 1.45, 0.98 | 1.0, 1.0, 0.8 |
| Snapshots, sessions and directories | 23.1, 24.5, 19.4 | 0.88, 1.20, 0.89 | 0.8, 0.8, 1.0 |
| Writes | 34.4, 37.0, 29.9 | 1.31, 1.81, 1.37 | 0.3, 0.5, 0.6 |
| Reads | 33.4, 41.2, 25.4 | 1.27, **2.02**, 1.16 | 1.0, 0.7, 0.8 |
| Calls that wait | 22.4, 22.3, 20.2 | 0.85, 1.09, 0.92 | 1.0, 0.9, 0.8 |
| New connections | 41.6, 24.9, 21.0 | 1.58, 1.22, 0.96 | 1.0, 0.9, 0.8 |
| Everything at once | 30.8, 21.8, 24.8 | 1.17, 1.07, 1.14 | 0.6, 0.9, 0.7 |
| None, after | 24.9, 21.7, 19.4 | 0.95, 1.07, 0.89 |  |

Nobody was fenced. One of the 27 ratios just missed the target. A p99 of under 600 saves is noisy: in an earlier run at `16fde73`, the last row reached 2.44.
The price is that an honest stream with an ordinary credential got 120 MB/s from the six stores while another client saved, where an administrator got 480.
A single frame of up to 128 MiB is [given room](budgets.md#room-for-a-frame), and takes as long as an administrator's.

## The floor

`MOUNTS=4 scripts/scenario DIR7 floor` times what a 1 MiB save needs with no file system behind it,
and then real saves, one at a time. Medians of three runs at `9d65fb2`, straight after its comparison, in ms:

| FUSE calls | data to the stores | their fsync | two trips for the commit | its fsync | floor | our save |
|--:|--:|--:|--:|--:|--:|--:|
| 1.05 | 1.09 | 3.34 | 0.32 | 0.33 | 6.34 (5.50–6.71) | 9.55 (9.19–12.4) |

We are at 1.67 (1.50–1.85) times the floor, and were at 1.70 (1.60–1.73) at `87803fc`. The aim was 2: met in every run.

## Against ourselves

Commit `87803fc`. Each run had a fresh cluster (3 metas, 6 stores, 8 mounts) and a virtual machine to itself: 8 cores (AMD EPYC),
32 GiB and one disk. The three runs of a row were on three machines, whose speeds differed by up to two times, and drifted.

    scripts/scenario DIR NAME FLAGS    # three runs, with --fsync; prints each phase's p99 over the first's

A ratio is a p99 over that of the run's first phase. A **control** phase repeats the first, so its ratio is noise.
Every run is listed, in order. Rehearsals on earlier commits are in [the journal](giving-way.md).
Of over 18 million answers none was wrong, and no operation failed.

| Name and flags | p99 of | Three runs | Control | Target | |
|---|---|---|---|--:|---|
| `churn --rounds 6 --duration 10s` | a save | 1.45, 1.47, 1.24 | 1.03, 0.99, 0.93 | 1.2 | **missed** |
| the same, `--review 0` | | 1.12, 1.11, 1.05 | 0.97, 1.07, 0.98 | 1.2 | met |
| `clone-storm --library .9 --workers 256` | a save, over the control's | 2.68, 0.83, 3.10 | | 1.2 | **missed**; overloaded |
| | (bytes to disk) | 0.80, 0.90, 0.90 | 1.31, 1.18, 1.43 | 1.1 | met |
| a fifth of it: `--count 400000 --rate 1000` | a save | 0.65, 1.45, 0.53 | 1.65, 1.33, 0.20 | 1.2 | **missed** in one; noisy |
| | (bytes to disk) | 0.84, 0.81, 1.07 | 0.89, 0.91, 1.24 | 1.1 | met |
| `many-snapshots --snapshots 60 --duration 40s` | a save: 2,000 on one directory | 1.06, 1.42, 2.14 | 0.95, 1.27, 1.61 | 1.2 | **missed** in two |
| | 2,000 spread out | 1.51, 1.45, 2.41 | | 1.2 | **missed** |
| | 20,000 spread out | 1.05, 1.24, 2.29 | | 1.2 | **missed** in two |
| | a request: 2,000 on one directory | 1.22, 1.42, 2.06 | 0.99, 1.22, 1.65 | 1.2 | **missed** |
| | 2,000 spread out | 1.46, 1.49, 2.66 | | 1.2 | **missed** |
| | 20,000 spread out | 1.11, 1.17, 2.49 | | 1.2 | **missed** in one |
| `big-tree` | a request | 0.94, 0.88, 0.59 | 0.88, 1.04, 0.51 | 1.2 | met |
| `paused-writer` | a request | 0.99, 0.97, 1.13 | 1.22, 1.11, 1.04 | 1.2 | met |
| `trim --duration 60s` | a save | 1.09, 1.37, 1.54 | 0.95, 1.15, 0.94 | 1.3 | **missed** in two |
| | (clones freed a second) | 1,482, 1,651, 1,542 | | over 70 | met |
| `tree-removal --duration 60s` | a save | 1.10, 1.26, 1.08 | 0.90, 1.01, 0.93 | 1.3 | met |
| `neighbour --count 4096` | a save | 212, 3.07, 30.1 | 0.95, 0.95, 0.98 | 3 | **missed** |
| `memory` | (idle mount; store, MiB) | 25.1–25.2; 26.2–27.2 | | 30 | met |
| | (saturated) | 160–163; 87–92 | | 228; 124 | met |

A baseline phase has 1,800 to 10,000 samples. The machines were 23 to 60% busy in these runs, but 83 to 90% in the full storm.
Their host, at one reading, saw 82 to 92% of the CPU in use in the storm and at most 65% elsewhere, and up to 82% of the memory, page cache included.

- **Churn** also reads four frames for each snapshot, 120 MiB/s that the first phase lacks. `--review 0` leaves out only those
  reads. So saves feel the supervisors, and hardly the snapshots.
- **The full storm** makes 2 million clones, at 2,000 a second, in 1,000 s, and then checks every file in both states. A tenth goes through
  FUSE, and is what is timed. That was too much for these machines: the first phase, which follows the making of the files, had a p99 of 2.5 to 4.6 s.
  Its ratios (0.04 to 0.10) would flatter us, so we divide by the control. The storm's own p99 was 197 to 335 ms. We then added the smaller storm.
  Bytes to disk depend on when compaction runs.
- **Many snapshots.** The cost does not grow from 2,000 to 20,000, and two controls were high too. The worst phase follows the deletion of
  2,000 snapshots, so it may be paying for that. We have not shown it.
- **A stream** can hold up its own client's saves for seconds: the longest took 4,169, 98 and 771 ms. Six more runs, to find out why, gave 75, 2.3 and 58,
  and with `--duration 10s` 2.2, 2.2 and 1.9. In the two bad ones the disk's speed fell by half or more near the end, and the saves fell behind.
  A stream [now yields](beside-a-stream.md) in proportion to the stores' speed, but only after its first 64 MiB.
  On a 32-core machine `9d65fb2` gave 1.85, 2.14 and 2.32 (41 to 49 ms), and the longest save took 107 ms.
- **Trimming** takes 10 to 11 minutes there, since it [gives way](giving-way.md). The removal ran at 790 to 960 unlinks a second.

![p99 save over time in churn, run 2, with each phase's six turns side by side](figures/churn.svg)
![p99 save over time while a million clones are trimmed](figures/trim.svg)
![p99 against the number of live snapshots](figures/snapshot-cost.svg)

### Faults

The peak is 700 saves a second of 256 KiB, the scenarios' default. It kept these machines 66 to 87% busy, and **the second could not carry it
even with no fault** (a p99 of 0.4 to 2.9 s). `--rate 300` kept them 40 to 55% busy; its store faults had `--duration 20s`.

| | 300 a second | Control | 700 a second | Control | Target | |
|---|---|---|---|---|--:|---|
| `store-killed` | 0.91, 0.87, 1.13 | 0.99, 0.93, 1.07 | 1.29, 5.12, 0.71 | 1.24, 1.75, 1.28 | 1.5 | met at 300 |
| its return | 1.10, 1.02, 1.10 | | 2.19, 6.14, 1.90 | | 1.5 | met at 300 |
| `store-paused` | 1.00, 0.81, 0.86 | 0.90, 1.04, 1.14 | 1.08, 2.13, 3.61 | 0.92, 1.43, 1.54 | 1.5 | met at 300 |
| its return | 1.09, 0.92, 0.87 | | 1.22, 2.74, 3.86 | | 1.5 | met at 300 |
| `store-slowed` | 1.65, 1.03, 0.90 | 1.11, 1.01, 0.85 | 1.03, 2.34, 3.15 | 1.06, 0.90, 1.86 | 1.5 | **missed** once at 300 |
| afterwards | 1.37, 1.09, 1.04 | | 1.16, 3.69, 2.72 | | 1.5 | met at 300 |
| `store-wiped`: its repair | 1.09, 1.28, 1.18 | | 3.03, 6.05, 2.81 | | 1.5 | met at 300 |
| which took, s | 29, 41, 29 | | 64, 120, 92 | | | |
| longest save in all those, ms | 31, 48, 29 | | 206, 18,700, 1,943 | | 1,000 | met at 300 |
| `leader-killed --group 0` (the timeline): longest save, ms | 998, 822, 1,025 | | 948, 5,434, 1,640 | | 2,000 | met but on the second at 700 |
| `leader-killed --group 1` (a shard) | 1,051, 1,051, 974 | | 1,112, 5,243, 1,352 | | 2,000 | the same |
| `leader-paused --group 0` | 787, 911, 1,128 | | 779, 4,438, 1,196 | | 2,000 | the same |
| `leader-paused --group 1` | 1,364, 1,091, 892 | | 1,039, 3,359, 1,803 | | 2,000 | the same |
| longest snapshot request in those, ms | 965 | | 868 | | 2,000 | met |

**At 700 a second every store row is missed**, most in two runs or three. `store-wiped` is divided by the lower of its first two phases, since the making of its 4 GB
can disturb the first. The leaders' runs at 300 were added, on other machines, after we had seen those at 700.

**Not measured:** repair onto other stores after one is lost for good, and CephFS in these scenarios. For a real network, see [scale.md](../docs/scale.md).

## The soak

`scripts/scenario DIR soak`, twice, on the same commit and kind of machine. Each cell has both runs.

| Three minutes up to minute | 3 | 9 | 15 | 21 | 27 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| p50 save, ms | 6.0, 6.1 | 5.9, 5.2 | 6.5, 7.4 | 7.1, 7.6 | 6.0, 6.7 | 6.3, 6.6 |
| p99 save, ms | 11, 13 | 12, 11 | 14, 20 | 15, 16 | 12, 14 | 14, 15 |
| largest mount, MiB | 165, 166 | 177, 178 | 181, 183 | 185, 185 | 181, 184 | 184, 187 |
| largest meta, MiB | 84, 84 | 108, 109 | 110, 111 | 111, 111 | 110, 111 | 110, 110 |
| largest store, MiB | 71, 69 | 70, 69 | 71, 69 | 72, 68 | 70, 68 | 71, 68 |
| data held, GB | 1.8, 2.0 | 1.7, 1.9 | 1.8, 1.9 | 1.8, 2.0 | 1.8, 1.8 | 1.8, 2.0 |
| disk in use, GB | 4.0, 4.5 | 4.4, 4.6 | 4.3, 4.8 | 4.1, 4.5 | 4.3, 4.4 | 4.1, 4.7 |

**All level off.** Over the twenty parts the p99 stayed between 11 and 20 ms, the p99.9 under 31, and the longest save took 104 ms. The
trim backlog stayed between 650 and 1,000. [The journal](what-grew.md) says what used to grow.
