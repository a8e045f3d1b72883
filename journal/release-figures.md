# The release's figures

These are all the runs behind [the tables below](#the-tables-of-that-release), which the manual had. [Level 4 has later ones](against-level-3.md). `new` is 74f50555, `old` is 5a6ff27 and `first` is 00b31a2. Later commits changed elections and `remount`.
Each table is one call of this, on fresh clusters, on one quiet machine:

    AGAINST="old=5a6ff27 first=00b31a2" SYSTEMS="..." SCALE=0.2 SETTLE=0.5 scripts/compare DIR SCENARIO...

Three rounds of everything would have taken over half an hour. So we left out `old-vm`, the local disk in the bursts, and CephFS in the last two tables. There was no control phase.
The cores waited under 4 s for the host's in each table. Nothing was wrong or failed. Times are in ms, in the order of the rounds. Calls and the servers' CPU are medians.

| | moosefs | cephfs | first | old | new | new-vm | new-tls |
|---|--:|--:|--:|--:|--:|--:|--:|
| burst p99 | 34.4/29.9/36.1 | 684/476/679 | 746/452/622 | 143/207/310 | 43.6/55.5/42.1 | 56.8/90.8/91 | 47.9/49.4/61.1 |
| burst max | 42.4/38/42.2 | 876/648/802 | 840/571/705 | 210/321/399 | 70.6/74.2/73.2 | 94.7/120/124 | 65.5/82.9/113 |
| CPU, a save | 19.5 | 33.8 | 52.3 | 21.6 | 13.9 | 17.6 | 16.5 |

| | disk | moosefs | cephfs | old | new | new-vm | new-kc | pinned |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| first task | 10.5/9.62/9.83 | 533/514/481 | 3986/4006/4259 | 700/602/723 | 624/623/623 | 1609/1192/1467 | 330/275/296 | 192/132/146 |
| second task | 8.54/7.45/9.37 | 391/367/363 | 1922/1798/1823 | 415/405/440 | 500/465/481 | 1299/1289/1411 | 131/130/134 | 51.7/41.9/64.6 |
| third task | 11.8/11.4/7.77 | 395/367/368 | 1932/1787/1801 | 457/390/422 | 516/445/431 | 1280/1129/1446 | 136/139/133 | 52.1/44.8/48.8 |
| first task, wrapper | - | - | - | - | - | - | - | 246/184/201 |
| second task, wrapper | - | - | - | - | - | - | - | 105/77.7/108 |
| third task, wrapper | - | - | - | - | - | - | - | 98/82/113 |
| calls, first task | - | - | - | - | 328 | 3654 | 328 | 314 |
| calls, third task | - | - | - | - | 12 | 3855 | 12 | 39 |
| CPU, first task | - | 290 | 3080 | 260 | 270 | 640 | 190 | 140 |
| CPU, third task | - | 170 | 340 | 80 | 60 | 460 | 10 | 20 |

| | disk | moosefs | cephfs | old | new | new-vm | new-kc |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24 MiB as EXR | 18.7/13/13.6 | 227/197/185 | 519/404/389 | 276/178/229 | 100/117/124 | 114/83.3/108 | 120/94.5/112 |
| 1 MiB by rename | 0.961/0.807/0.795 | 16.3/15.4/15 | 43.9/44.4/43.6 | 27.2/27.9/32.3 | 13.8/15.7/16.3 | 19.5/17.3/19 | 13.4/11.4/13.4 |
| 16 MiB by 4 KiB | 17.3/17.8/17.3 | 414/384/378 | 1280/1173/1297 | 678/895/900 | 202/164/205 | 213/169/182 | 208/168/184 |
| stream written | 30.1/33.6/44.6 | 340/265/276 | 307/285/387 | 260/244/259 | 251/230/266 | 264/232/251 | 219/258/260 |
| stream read | 13.2/13.8/14.7 | 238/190/253 | 347/250/327 | 123/108/112 | 114/126/135 | 202/199/204 | 121/141/119 |
| tiles, cold | 1.3/1.07/1.07 | 247/216/246 | 509/458/566 | 243/179/197 | 75/94.7/94.8 | 258/234/275 | 79/70.6/90.4 |
| tiles again | 1.35/1.04/1.12 | 2.28/1.97/2.12 | 2.62/2.44/2.7 | 13.6/14.3/15.8 | 14.5/17.2/44.4 | 187/170/199 | 1.97/3.11/2.5 |
| 8 KiB reads | 4.73/3.29/4.09 | 6.7/5.93/6.38 | 7.65/7.79/7.9 | 63.8/50.8/45.8 | 53/120/62.9 | 677/701/806 | 6.6/5.82/6.69 |
| mapped | 2.17/1.51/1.92 | 4.33/4.7/6.71 | 5.11/4.87/7.01 | 26.3/19.7/23.4 | 17.5/13.3/14.6 | 48.9/51/47.1 | 4.82/4.29/4.56 |
| CPU, EXR | - | 375 | 200 | 205 | 180 | 175 | 180 |
| CPU, rename | - | 22 | 23.5 | 19.5 | 15 | 14.5 | 12.5 |
| CPU, stream written | - | 1510 | 580 | 740 | 710 | 730 | 700 |
| CPU, stream read | - | 170 | 190 | 220 | 190 | 280 | 200 |

| | disk | moosefs | cephfs | old | new | new-vm |
|---|--:|--:|--:|--:|--:|--:|
| tar -x | 13.2/13.2/12.3 | 834/885/821 | 1151/1232/1113 | 2832/3052/2741 | 2046/2077/1877 | 2730/2638/2574 |
| walked, cold | 5.1/5.82/6.81 | 40.3/26.8/28.1 | 2372/2052/2326 | 144/125/166 | 137/150/143 | 270/230/232 |
| read, cold | 4.11/5.01/4.66 | 233/286/261 | 681/560/609 | 440/437/418 | 295/322/267 | 646/608/622 |
| rm -r | 7.84/8.57/9.69 | 106/123/112 | 663/640/657 | 733/877/705 | 599/555/517 | 782/735/761 |
| rsync -a | 75.3/77.3/72.2 | 1752/1675/1712 | 1707/1859/1654 | 5623/5882/5522 | 3128/3340/3267 | 4735/4950/4936 |
| CPU, tar | - | 1210 | 1410 | 3620 | 2400 | 2800 |
| CPU, rm | - | 50 | 390 | 850 | 690 | 770 |
| CPU, rsync | - | 1540 | 1880 | 6100 | 3660 | 4670 |

| | disk | moosefs | old | new | new-vm |
|---|--:|--:|--:|--:|--:|
| ls -l, cold | 16.8/17.9/16.8 | 634/566/530 | 1604/1495/1391 | 1973/1947/1932 | 5385/5213/5366 |

| | moosefs | old | new | new-vm |
|---|--:|--:|--:|--:|
| plain-burst p99 | 13.8/15.1/14.7 | 26.9/34.5/37.4 | 23/215/22.7 | 27.7/30.7/35.2 |
| plain-burst max | 15.1/17.4/17.4 | 36.3/50.2/47.6 | 61.7/340/35.6 | 57/42.6/73.5 |
| CPU, a save | 12.9 | 16.9 | 13.4 | 17.3 |

- The second round of `plain-burst` on `new` had a p99 of 215 ms. We did not find out why.
- `ls -l` takes 1.3 times as long as on `old`, and the second task 1.16 times, with no overlap of the ranges. The cause was not looked for here.
- The benchmark's texture now rests for 1.5 s before it is read, on every system. Without that rest no lease covers it, and `new-kc` took 77 ms for the 8 KiB reads.
- One earlier round, at d2720945, had `old-vm` at 8,573 and 7,411 ms for the first and third task, and CephFS at 5,777 ms for `ls -l`.

## Pinned, on a VM's defaults

The host was busy in this part: the cores waited 117 s for it. The first rows are from `PINNED=1 scripts/real-programs`.
The last two read a warm file of 96 MiB from Python, whose own time brings the ratio nearer to 1.

| ms | Local disk | Mount |
|---|--:|--:|
| Blender, cold | 1475/1438/1515 | 3541/3492/3435 |
| Blender, warm | 1456/1463/1518 | 1625/1745/1650 |
| oiiotool, cold | 736/822/745 | 1891/1858/1828 |
| oiiotool, warm | 769/727/740 | 840/848/866 |
| Python, cold | 125/149/121 | 553/551/553 |
| Python, warm | 163/119/145 | 225/228/218 |
| 8 KiB reads | 62.7/64.2/62.8 | 70.8/58.0/55.0 |
| Mapped | 25.5/25.1/25.7 | 22.8/22.4/22.7 |

## From other runs

At 700 saves a second on the quiet machine, the p99 beside a paused store was 0.94, 1.06 and 0.96 of that before. In one run it was 0.93 beside a killed store, and 0.91 during its repair.
On a busy machine, ENOSPC came 0.32, 0.12 and 0.37 s after a mount was killed.

## The tables of that release

They are the last figures beside CephFS, which was 16.2.15 with one MDS, through ceph-fuse. Its kernel client was not measured.

Times are in ms, and are medians of three alternating rounds. "Leases" and "Default" are a mount's [modes](../docs/caching.md#two-modes).
These are of ced2b657, since which [saves have become slower, and an unpinned task is hardly faster with leases than without](cost-of-level-3.md). "Last release" is the one before it, and ran with leases.

### Saves in [the main job](../docs/performance.md#the-main-job)

| | MooseFS | CephFS | First version | Last release | Leases | Default | Leases, TLS |
|---|--:|--:|--:|--:|--:|--:|--:|
| **p99, in real programs' writes** | 34 | 679 | 622 | 207 | 44 | 91 | 49 |
| The longest | 42 | 802 | 705 | 321 | 73 | 120 | 83 |
| p99, in large writes | 15 |  |  | 35 | 23 | 31 |  |
| The longest | 17 |  |  | 48 | 62 | 57 |  |

With leases, one of the three rounds in large writes had a p99 of 215 ms, for an unknown reason. The mounts with TLS had an administrator's credential, which has no budget.

### [Render tasks](../docs/performance.md#a-render-task)

| | Local disk | MooseFS | CephFS | Last release | Leases | Default | Pinned |
|---|--:|--:|--:|--:|--:|--:|--:|
| A first task | 9.8 | 514 | 4,006 | 700 | 623 | 1,467 | 146 |
| A second | 8.5 | 367 | 1,823 | 415 | 481 | 1,299 | 52 |
| A third | 11 | 368 | 1,801 | 422 | 445 | 1,280 | 49 |

Starting [`realmfs pin`](../docs/pin.md) and the task's own process adds about 50 ms. Real programs, pinned and with their software on the mount, took this long while the machine's host was busy:

| | Local disk | Cold | Warm |
|---|--:|--:|--:|
| Blender, one frame | 1,463 | 3,492 | 1,650 |
| oiiotool | 740 | 1,858 | 848 |
| Python with numpy, behind 39 packages | 145 | 553 | 225 |

### One operation at a time

| | Local disk | MooseFS | CephFS | Last release | Leases | Default |
|---|--:|--:|--:|--:|--:|--:|
| 24 MiB, saved as an EXR | 14 | 197 | 404 | 229 | 117 | 108 |
| 1 MiB, saved by rename | 0.8 | 15 | 44 | 28 | 16 | 19 |
| 16 MiB in 4 KiB writes | 17 | 384 | 1,280 | 895 | 202 | 182 |
| 120 MiB written | 34 | 276 | 307 | 259 | 251 | 251 |
| Read on another mount | 14 | 238 | 327 | 112 | 126 | 202 |
| 600 tiles of a 19 MiB texture, cold | 1.1 | 246 | 509 | 197 | 95 | 258 |
| Those tiles again | 1.1 | 2.1 | 2.6 | 14 | 17 | 187 |
| That file in 8 KiB reads, warm | 4.1 | 6.4 | 7.8 | 51 | 63 | 701 |
| That file mapped, warm | 1.9 | 4.7 | 5.1 | 23 | 15 | 49 |
| `tar -x` of 300 small files | 13 | 834 | 1,151 | 2,832 | 2,046 | 2,638 |
| Those files walked, cold | 5.8 | 28 | 2,326 | 144 | 143 | 232 |
| Those files read, cold | 4.7 | 261 | 609 | 437 | 295 | 622 |
| Those files removed | 8.6 | 112 | 657 | 733 | 555 | 761 |
| `rsync -a` of such a tree | 75 | 1,712 | 1,707 | 5,623 | 3,267 | 4,936 |
| `ls -l` of 2,000 files, cold | 17 | 566 |  | 1,495 | 1,947 | 5,366 |

An empty cell was not measured. No system gave a wrong answer or an error. `ls -l` and the second task were slower than in the last release in every round.

### Targets

A figure is our time over the other's, with leases unless it names a mode. "The peer" is the faster of the two. Figures with a link come from separate runs, on slightly earlier builds.

| Saving | Target | Result | |
|---|---|---|---|
| **p99 save over the peer,** in real and in large writes | 0.33 | 1.27, 1.56 | **Missed** |
| The same over the last release | 0.5 | 0.21, 0.67 | Met, missed |
| p99 with snapshots, over none | 1.1 | | Unmeasured |
| An EXR, and 4 KiB writes, over the peer | 0.5 | 0.59, 0.53 | Missed |
| A save by rename, over the peer | 0.85 | 1.02 | Missed |
| `tar`, `rsync` and `rm`, over CephFS | 0.75 | 1.78, 1.91, 0.84 | Missed |
| The default over leases: lone saves and `tar` | 1.3 | 0.90 to 1.29 | Met |
| The same for the p99s, `rm` and `rsync` | 1.3 | 1.33 to 2.08 | Missed |
| Servers' CPU for a GiB and for a small file, over the last release | 0.67 | 0.96, 0.66 | Missed, narrowly met |
| A stream with TLS and a render credential, beside a saver | 1,125 MB/s | [610 to 750](pacing-by-the-disk.md) | Missed |
| The longest save at 700 a second, if a meta is stopped, and killed | 3 and 5 times the p99 of about 21 ms | [70 to 158, and 68 to 692 ms](lost-leader.md) | Missed |
| The same if it is paused | 0.7 s | [0.6 to 0.9 s](lost-leader.md) | Met in 3 runs of 5 |
| p99 while a store is paused, killed or repaired, over before | 1.5 | [0.9 to 1.1](#from-other-runs) | Met; one run for the last two |
| A snapshot above a rollback of 20,000 names | 0.3 s | [1.5 to 2.2 s](quicker-switch.md) | Missed |
| ENOSPC on a full cluster, after a mount is killed | 1 s | [0.1 to 0.4 s](#from-other-runs) | Met; up to 10 s beside a paused mount |

| Reading | Target | Result | |
|---|---|---|---|
| A warm pinned task, over the local disk | 2.5, and no call but its save's | 4.3, and 39 calls with those of `pin` | Missed |
| A first pinned task, over the peer | 0.25 | 0.28 | Missed |
| Pinned and warm, over the local disk: Blender, oiiotool, Python | 1.25 | 1.13, 1.15, 1.55 | Met, met, missed |
| A first and a warm task without leases, over CephFS | 0.5 | 0.37, 0.71 | Met, missed |
| The same with leases, over the peer | 0.6 | 1.21, 1.21 | Missed |
| The same pinned, from Python | 1.5 | 0.92, 0.89 | Met |
| Cold tiles, over the peer | 0.5 | 0.38 | Met |
| A cold stream, walk and small files, over the peer | 0.5, and 2 GB/s | 0.53 (1 GB/s), 5.1, 1.13 | Missed |
| `ls -l` of 200,000 files, over the local disk | 10 | [38, or 7 pinned](roofline-of-reads.md), on a busy machine | Missed |
