# One yardstick for realmfs and its peers

The fixes for wrong answers made small writes, warm reads and tasks several times slower, while the main job's p99 moved by a
quarter ([past-measurements.md](past-measurements.md)). That job wrote in calls of 256 KiB and was run with fsync, which no renderer does.
So the benchmark got a row for each thing that real programs do, and MooseFS, which is the faster peer in most of them.

## Choices

- **Real `tar`, `rsync`, `find`, `rm` and `ls`.** An imitation would omit the calls that cost most. The price is a process's start in each row:
  a few ms, and about 50 for rsync, which shows only at a small scale.
- **Imitations of Blender, oiiotool and maketx in the saves,** because the real ones spend their time on pixels. `scripts/real-programs` runs those.
- **Large reads go into one buffer, and are checked afterwards.** Checking on the way would be much of a local disk's time. A task still checks as it goes.
- **A step that fails has no time.** An early error would otherwise make that system the better peer.
- **One program drives every system,** so an older realmfs gets today's workload. The control protocol's version has changed since 5a6ff27, so that
  build's calls to servers are not counted.

## Counting the kernel's requests

| Way | |
|---|---|
| A counter in the mount | Exact and needs no root, but the peers and older builds lack it |
| The mount's read calls, from `/proc/PID/io` | Includes its sockets |
| The tracepoint `fuse_request_send`, filtered by connection | Chosen: the same for every system |

The first version mounted tracefs in a mount namespace of the script's own. Such a namespace keeps a copy of every other FUSE mount
on the machine, which could then not end. The benchmark now reads the tracepoint's number from a mount that is attached nowhere.

The first counts, at a small scale:

| Requests | MooseFS | CephFS | 5a6ff27 |
|---|--:|--:|--:|
| A third task | 2,070 | 8,697 | 15,236 |
| 1 MiB by rename | 213 | 222 | 94 |
| 16 MiB in 4 KiB writes | 8,196 | 8,198 | 4,106 |
| 60 tiles again | 4 | 5 | 67 |
| `tar -x` of 30 files | 418 | 546 | 664 |
| `rsync -a` of those | 668 | 775 | 1,220 |
| `ls -l` of 200 files | 1,010 | 1,216 | 2,021 |

With leases, that `ls -l` also made two calls to servers for each file, and as many when it was repeated.

## The first whole comparison

`new` is 2c4a6b03 and `old` is 5a6ff27, with read leases; `-vm` is a virtual machine's defaults. Between them lie fixes and features, and no work on speed.
This ran three times, for about nine minutes each:

    AGAINST=old=5a6ff27 RUNS=1 SCALE=0.2 SETTLE=0.5 scripts/compare DIR

The machine was a virtual one that ran nothing else, on a shared host: 32 AMD EPYC cores, 128 GiB, Linux 6.18, ext4. The peers were MooseFS 3.0.117 and CephFS 16.2.15.
fio wrote 3,036, 2,324 and 2,484 MiB/s. The machine's cores waited for the host's for 144, 20 and 4 s in all, so the first round is the noisiest. It is kept.
There was no control phase. No system gave a wrong answer or an error. Every run, in ms, in the order of the rounds:

| | disk | moosefs | cephfs | old | old-vm | new | new-vm |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 save of 0.4 MB, with a burst | 2.05/2.01/1.99 | 36.2/25.8/29.9 | 849/831/579 | 355/511/440 | 213/427/320 | 83.2/370/175 | 194/451/213 |
| The longest such save | 2.88/10.2/2.53 | 45/28.8/35.2 | 1192/1039/721 | 468/634/514 | 310/485/401 | 116/488/302 | 233/641/267 |
| A first render task | 17.5/9.81/20 | 511/562/479 | 4072/3789/3748 | 615/685/569 | 8493/9288/8378 | 676/670/629 | 11541/14390/13991 |
| A second render task | 8.15/11.1/9.41 | 370/387/364 | 1763/2020/1844 | 479/436/359 | 8166/9157/7611 | 446/395/428 | 11856/14472/11360 |
| A third render task | 7.94/7.54/8.77 | 385/379/366 | 1863/1873/1697 | 405/405/411 | 8438/9021/7639 | 454/403/522 | 12344/13414/10787 |
| 24 MiB, saved as an EXR | 15.3/14.5/13.6 | 179/185/146 | 426/424/384 | 239/203/223 | 207/208/218 | 110/100/123 | 154/111/130 |
| 1 MiB, saved by rename | 1.04/0.79/0.769 | 16.6/14.2/13.7 | 46/44.2/42.5 | 25.3/31.2/27.5 | 33/41.1/35.2 | 14.5/17.2/14.4 | 31.3/34.9/28.1 |
| 16 MiB in 4 KiB writes | 20/22.3/16.8 | 468/385/367 | 1273/1301/1176 | 793/787/762 | 606/704/646 | 152/205/140 | 166/172/158 |
| 120 MiB written | 367/46.5/42.7 | 465/325/318 | 447/368/336 | 434/254/254 | 450/258/263 | 489/248/248 | 466/226/272 |
| 120 MiB read on another mount | 14.3/12.6/15.5 | 565/345/213 | 570/432/380 | 186/126/138 | 412/252/234 | 348/156/199 | 474/250/318 |
| 600 tiles of a 19 MiB texture, cold | 1.39/1.23/1.06 | 403/260/248 | 692/454/536 | 343/204/232 | 902/644/627 | 313/227/191 | 873/766/641 |
| Those tiles again | 1.18/1.1/0.875 | 2.75/3.13/2.32 | 3.15/2.37/2.27 | 19.2/15.6/16.2 | 716/460/431 | 19/17.2/12.2 | 630/511/433 |
| 19 MiB in 8 KiB reads, warm | 3.79/3.81/3.63 | 7.94/7.43/5.97 | 8.68/6.65/6.57 | 73.2/115/144 | 2353/1844/1802 | 80.6/56.3/120 | 2230/1853/1693 |
| 19 MiB mapped, warm | 1.9/1.86/1.66 | 6.37/6.57/5.17 | 6.58/4.65/5.99 | 36.1/28.9/23.4 | 99.5/75.3/76.2 | 26.8/22.1/24.9 | 108/81.1/76.8 |
| `tar -x` of 300 small files | 17.9/13.7/16.2 | 1157/1005/962 | 1324/1273/1183 | 3555/3215/2989 | 5191/5036/3766 | 4684/3083/2583 | 6845/5326/4382 |
| Those files walked, cold | 7.44/5.23/7.14 | 30.1/32.4/28.1 | 3035/2470/2328 | 167/164/152 | 452/402/326 | 150/147/124 | 870/736/669 |
| Those files read, cold | 6.47/4.96/5.07 | 310/263/259 | 818/750/716 | 504/469/439 | 3888/2998/2312 | 550/396/353 | 4332/3523/3185 |
| Those files removed | 11.8/9.99/8.76 | 123/123/112 | 876/719/843 | 871/911/784 | 1740/1134/876 | 1281/829/723 | 1508/1309/1095 |
| `rsync -a` of such a tree | 89.5/78.9/75.6 | 2093/1928/1840 | 2148/1883/1905 | 6931/6434/5554 | 7147/6901/6345 | 7043/5976/5044 | 9403/8569/7712 |
| `ls -l` of 2,000 files, cold | 21.1/16.5/22.1 | 517/431/546 | 6249/5627/5853 | 1644/1535/1361 | 9359/9709/8778 | 1497/1557/1430 | 12976/14469/14542 |

The medians, over those of 5a6ff27:

| | new / old | new-vm / old-vm |
|---|--:|--:|
| p99 save of 0.4 MB, with a burst | 0.40 | 0.67 |
| The longest such save | 0.59 | 0.67 |
| A first render task | 1.09 | 1.65 |
| A second render task | 0.98 | 1.45 |
| A third render task | 1.12 | 1.46 |
| 24 MiB, saved as an EXR | 0.49 | 0.62 |
| 1 MiB, saved by rename | 0.53 | 0.89 |
| 16 MiB in 4 KiB writes | 0.19 | 0.26 |
| 120 MiB written | 0.98 | 1.03 |
| 120 MiB read on another mount | 1.44 | 1.26 |
| 600 tiles of a 19 MiB texture, cold | 0.98 | 1.19 |
| Those tiles again | 1.06 | 1.11 |
| 19 MiB in 8 KiB reads, warm | 0.70 | 1.00 |
| 19 MiB mapped, warm | 0.86 | 1.06 |
| `tar -x` of 300 small files | 0.96 | 1.06 |
| Those files walked, cold | 0.90 | 1.83 |
| Those files read, cold | 0.84 | 1.18 |
| Those files removed | 0.95 | 1.15 |
| `rsync -a` of such a tree | 0.93 | 1.24 |
| `ls -l` of 2,000 files, cold | 0.98 | 1.55 |

- **A VM's defaults got slower.** For the tasks, the walk, `ls -l` and `rsync`, every new run is slower than every old one. A third task now makes 16,351 requests
  of the mount in place of 15,250, and 18,321 calls to servers, whose CPU rose from 6.5 to 11.5 s. `ls -l` makes as many requests as before, yet the servers' CPU
  rose from 7.3 to 13.5 s; it makes 12 calls for each file. Which change costs this was not looked for.
- **A stream is read more slowly** in each round and in both modes, though the ranges overlap. With leases, the servers' CPU for it rose from 190 to 330 ms.
  On a VM's defaults, `tar -x` and the cold read of its files also lost each round.
- **Saves in small writes got faster** in both modes, and so did the save by rename with leases: every new run beats every old one. The number of requests hardly changed.
  This cause was not looked for either.
- **The burst shows no sure change,** since the ranges overlap. Its p99 is six to seven times that of MooseFS, which syncs no metadata and made no snapshots.
  The median saves were 7.9 ms on MooseFS, 42 on CephFS, 24 and 30 on `old` and `old-vm`, and 17 and 33 on `new` and `new-vm`.

Not run: the full scale, TLS, and a network with delay.

## One round with pins and kept leases

We meant to run three rounds of a23b2b36 in the same way, with 5a6ff27 as `old`. The first ran past the nine minutes that we had allowed it, and was killed in its last scenario.
That left its clusters' directory behind, so the other two refused to start. Here is that one round, in ms, without `ls -l`. Its count of wrong answers was not printed.

It was a slow one: the machine's cores waited 184 s for the host's, and most of the peers' rows took a third to a half longer than above. So compare only within a row, and take no small difference for real.

| | disk | moosefs | cephfs | old | new | new-vm | pinned | Servers' CPU: old, new |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 save of 0.4 MB, with a burst, in plain writes | 1.47 | 80.9 | 2560 | 84.2 | 70.2 | 128 | - | 24.1, 21.9 |
| The longest such save | 2.16 | 99.6 | 2929 | 130 | 109 | 188 | - |  |
| The p99 in real programs' writes | 3.18 | 81.3 | 1627 | 1461 | 1034 | 946 | - | 32.8, 25.4 |
| The longest such save | 5.13 | 123 | 2070 | 2030 | 1174 | 1159 | - |  |
| A first render task | 15.6 | 898 | 4702 | 990 | 998 | 2182 | 234 | 480, 490 |
| A second render task | 12.7 | 625 | 3179 | 694 | 616 | 1807 | 46.8 | 80, 100 |
| A third render task | 13.9 | 621 | 3195 | 538 | 742 | 2021 | 55.8 | 100, 130 |
| 24 MiB, saved as an EXR | 17.6 | 247 | 563 | 273 | 164 | 154 | - | 350, 395 |
| 1 MiB, saved by rename | 1.07 | 23.1 | 68.9 | 43.1 | 20.3 | 27.6 | - | 33.5, 23 |
| 16 MiB in 4 KiB writes | 18.5 | 611 | 1791 | 859 | 214 | 218 | - | 345, 215 |
| 120 MiB written | 408 | 640 | 559 | 369 | 348 | 329 | - | 1030, 1140 |
| 120 MiB read on another mount | 27.8 | 774 | 679 | 232 | 373 | 512 | - | 330, 630 |
| 600 tiles of a 19 MiB texture, cold | 2.1 | 390 | 814 | 364 | 138 | 846 | - | 230, 110 |
| Those tiles again | 2.22 | 2.46 | 2.86 | 15.3 | 21.6 | 318 | - | 0, 0 |
| 19 MiB in 8 KiB reads, warm | 5.87 | 9.97 | 11.3 | 143 | 60.7 | 1265 | - | 60, 10 |
| 19 MiB mapped, warm | 2.45 | 5.07 | 6.86 | 34.8 | 28.1 | 73.2 | - | 10, 10 |
| `tar -x` of 300 small files | 15.9 | 1328 | 1664 | 5120 | 4165 | 5313 | - | 6930, 5380 |
| Those files walked, cold | 8.67 | 40.9 | 3689 | 199 | 175 | 386 | - | 140, 280 |
| Those files read, cold | 9.99 | 389 | 1109 | 574 | 503 | 800 | - | 400, 380 |
| Those files removed | 14.7 | 158 | 1204 | 1302 | 967 | 1280 | - | 1500, 1250 |
| `rsync -a` of such a tree | 96.8 | 2879 | 2659 | 6653 | 3704 | 5181 | - | 7270, 4370 |

With the wrapper and the task's own process, the three pinned tasks took 301, 96 and 104 ms.
Two rows needed another look. The burst in real programs' writes queued up for a second, as it did on CephFS. And the stream was again read more slowly than by `old`, for twice the servers' CPU.

So we ran three rounds of those scenarios alone, at d4f31c03, on another machine, whose cores waited about 1 s in each. Nothing was wrong or failed.

| | moosefs | old | new | Servers' CPU: old, new |
|---|--:|--:|--:|--:|
| p99 save in `plain-burst` | 27.1/15.6/17.5 | 48.5/41.9/31.2 | 39.1/23.2/28.2 | 16.4, 14.5 |
| The longest | 30.9/17.6/22.5 | 94.2/66.4/47.4 | 52.8/35.3/59.1 | |
| p99 save in `burst` | 35.5/26.2/28.1 | 249/342/302 | 62.1/49.3/61.7 | 21.6, 15.3 |
| The longest | 48.1/29.8/35.6 | 349/458/423 | 102/75.8/73.3 | |
| 120 MiB written | 689/291/284 | 330/251/281 | 223/229/233 | 780, 770 |
| 120 MiB read on another mount | 606/533/223 | 204/140/161 | 394/136/163 | 180, 220 |

The stream shows no sure change. The burst is five times quicker than it was, but the slow round shows that a busy host still overloads it.
