# Against the release of level 3

These are all the runs behind [the manual's figures](../docs/performance.md). **Of the targets for speed, only those for large frames' p99 and for the metas' bytes in a launch are met.**

## The targets

A ratio is a default mount's time over MooseFS's in the same round. A letter names [the run](#the-runs).

| Saves | Must reach | Result | |
|---|--:|---|---|
| **p99 of `burst`** | 0.9 | G: 1.08, 1.22, 1.22, 1.09, 1.61, 1.11, 1.23. C: 1.06, 1.51, 1.17. On a busy host, F: 0.91, 79, 28 | **Missed** |
| p99 of `plain-burst` | 0.9 | B: 0.89, 1.41, 1.16 | Missed |
| 24 MiB as an EXR | 0.33 | A: 0.40, 0.48, 0.52 | Missed |
| p99 of `real-frames` | 0.33 | D: 0.20, 0.05, 0.26 | Met, on 30 saves and a busy host |
| A lone save by rename | 0.8 | A: 0.82, 0.94, 0.92 | Missed |
| `tar -x` | 1.8 | A: 2.52, 2.69, 2.87. Eight deep, D: 2.65, 2.53, 2.07 | Missed |
| `rsync -a` | 1.8 | A: 2.31, 2.28, 2.46. Eight deep, D: 2.20, 2.46, 3.56 | Missed |
| p99 with snapshots, over that without | 1.1 | C: 1.18, 1.25, 0.99 | Missed |
| Round trips of a save by rename | 4 | [6](retracing-a-rename.md)\*. Its calls fell from 33 to 16 (A). | Missed |
| WRITE requests for 400 KB in 4 KiB writes | 2 | 98\*, since [the gate](gate.md) is not in the product | Missed |
| The metas' CPU for a commit | 1.0 ms | [1.4 to 1.7](what-bounds-a-small-save.md#the-metas-cpu-for-a-commit)\* | Missed |

| Tasks | Must reach | Result | |
|---|--:|---|---|
| A warm pinned task: calls; round trips | 12; 7 | [16; 9](starting-a-task.md#what-is-left)\* | Missed |
| Bytes from the metas for each mount, cold and after a publish | 50 KB | [1.7 KB](listing-blobs.md)\*, and 8.8 MB once for all mounts | Met |
| A first pinned task | 0.25 | F: 0.37, 0.33, 0.25. E: 0.36, 0.25, 0.26 | Missed |
| A warm one, the third | 0.12 | F: 0.12, 0.19, 0.15. E: 0.14, 0.10, 0.12 | Missed in three rounds of six |
| A warm task with leases | 1.3 | F: 2.24, 2.16, 2.36. E: 2.82, 2.28, 2.49 | Missed |
| The same on a default mount | 2.5 | F: 2.51, 3.80, 2.17. E: 2.77, 2.05, 2.33 | Missed in three rounds of six |
| A cached `read`, over bd3f0ca6's | 0.5 | B: 1.25, 0.79, 0.70 | Missed |

\* From the linked entry, and not measured again.

What bounds these is in [several readers](several-readers.md), [a small save](what-bounds-a-small-save.md), [large frames](large-frames.md), [round trips](cheaper-round-trips.md) and [a task's start](starting-a-task.md).

## What the runs found

- **The burst has little slack.** With a loop on every core its p99 is 12 to 40 times MooseFS's, and about as bad as in bd3f0ca6. A host that takes the cores away does the same.
  Saves then queue, so the p99 measures a backlog. The servers share those cores, which they would not on a farm. We have not traced which side falls behind.
- **On [the paths of Linux before 6.6](old-kernels-paths.md) the p99 is 17 to 26 times as long.** We take the small writes through `O_RDWR` for the cause, and have not traced that either.
- **16 MiB in 4 KiB writes is 11 to 21% slower than in bd3f0ca6,** in each round of A. In the earlier run below it went both ways.
- TLS is within the noise: 0.99, 0.92 and 1.20 times the p99 without it.

## The runs

Each ran bd3f0ca6 and level 4 in turn, three times, on a virtual machine of its own: `RUNS=1 SCALE=0.2 SETTLE=0.5 scripts/compare`, on fresh clusters. So every round had the same seed, with the same times for its saves and snapshots.
MooseFS, the leases and the local disk ran only in the rounds of level 4. Times are in ms, in the order of the rounds. No answer was wrong, and no operation failed.

| Run | Level 4 was | Seconds that the cores waited for the host, in all: level 4 | bd3f0ca6 |
|---|---|---|---|
| A | 0143481b | 0.4, 0.5, 0.5 | 0.1, 0.1, 0.1 |
| B | 0143481b | 152, 14, 3 | 88, 9, 0.2 |
| C | With the first fixes after that | 1.1, 1.4, 1.3 | 0.8, 0.3, 0.4 |
| D | The same | 27, 330, 15 | 2, 6, 41 |
| E | With most of them | 14, 18, 5 | 17, 6, 17 |
| F | With all that had been made by then | 0.9, 482, 53 | 53, 47, 6 |
| G | The same product as in F, in seven rounds | 1.0, 2.5, 0.3, 1.1, 23, 0.6, 0.2 | 0.6, 1.8, 1.0, 0.8, 2.1, 2.1, 0.2 |

We had decided beforehand to publish F, whatever it showed. It met a busy host, so it could not show whether the later fixes had cost anything.
After seeing that, we ran G, once. It agrees with C. The manual has both F and G.

### G: `burst`

| | Default | bd3f0ca6 | MooseFS |
|---|--:|--:|--:|
| p99 | 32; 36.9; 33.4; 32.5; 129; 32.2; 33.5 | 66.1; 54.8; 60.9; 55.1; 136; 73.5; 56.9 | 29.7; 30.1; 27.4; 29.8; 80; 29.1; 27.3 |
| The longest | 40.6; 52.8; 44.3; 42; 150; 40.5; 44.1 | 87.9; 83.5; 78; 91.6; 195; 104; 76.9 | 35.6; 37.5; 34.7; 35.2; 102; 32.7; 30.6 |

### F: `burst tasks`

| | Default | Leases | bd3f0ca6 | MooseFS |
|---|--:|--:|--:|--:|
| `burst`, p50 | 11.8; 524; 30.7 | 11.8; 311; 9.8 | 39.6; 29.7; 18 | 10.2; 8.9; 7.9 |
| p99 | 34.2; 2,434; 827 | 39.8; 1,251; 27.8 | 945; 351; 79.6 | 37.6; 31; 29.4 |
| p99.9 | 41.3; 2,469; 919 | 51.2; 1,416; 38.6 | 1,070; 463; 102 | 41.4; 34.7; 33 |
| The longest | 45.3; 2,510; 987 | 51.9; 1,492; 47 | 1,184; 496; 105 | 44.1; 35.9; 34.9 |
| A first task | 1,050; 1,339; 1,331 | 833; 1,416; 1,305 | 1,920; 1,503; 1,905 | 463; 1,162; 692 |
| A second | 830; 2,990; 1,069 | 803; 1,220; 1,213 | 2,143; 2,804; 1,966 | 328; 655; 495 |
| A third | 826; 2,343; 951 | 737; 1,333; 1,035 | 2,160; 2,010; 1,725 | 329; 617; 438 |
| A first pinned task | 173; 379; 172 | | 198; 213; 194 | |
| A second, pinned | 44.8; 173; 54.9 | | 58.6; 118; 46.8 | |
| A third, pinned | 38.6; 119; 67.3 | | 55.9; 61.3; 55.7 | |
| The first, with the start of `pin` | 265; 583; 257 | | 304; 327; 277 | |
| The third, with that | 102; 219; 134 | | 115; 137; 112 | |

### E: the same, as a rehearsal

| | Default | Leases | bd3f0ca6 | MooseFS |
|---|--:|--:|--:|--:|
| `burst`, p99 | 39.1; 108; 30 | 150; 34.8; 36.5 | 389; 157; 522 | 31.6; 59.3; 25.2 |
| The longest | 52.8; 140; 41.4 | 183; 42.2; 49.4 | 522; 216; 649 | 36.7; 81.5; 29.7 |
| A first task | 1,159; 1,061; 1,052 | 845; 975; 946 | 1,903; 1,833; 1,704 | 468; 547; 590 |
| A second | 919; 925; 946 | 849; 881; 981 | 1,680; 1,817; 1,707 | 327; 408; 450 |
| A third | 905; 829; 1,011 | 923; 920; 1,082 | 1,569; 1,743; 1,580 | 327; 404; 434 |
| A first pinned task | 168; 139; 154 | | 155; 169; 185 | |
| A second, pinned | 38; 45.9; 46.1 | | 44.8; 56.2; 62.9 | |
| A third, pinned | 45.8; 38.7; 50.1 | | 46.6; 47.4; 53.3 | |

### A: `saves tar rsync listing`

| | Default | Leases | bd3f0ca6 | MooseFS | Local disk |
|---|--:|--:|--:|--:|--:|
| 24 MiB, saved as an EXR | 94.5; 101; 107 | 118; 106; 100 | 93.9; 127; 114 | 234; 210; 205 | 15; 14.1; 17.8 |
| 1 MiB, saved by rename | 15.3; 15.4; 15.8 | 13.9; 16.3; 16.4 | 16.1; 18.9; 18.3 | 18.6; 16.3; 17.1 | 0.748; 1.03; 1.06 |
| 16 MiB in 4 KiB writes | 201; 213; 228 | 211; 227; 228 | 173; 192; 189 | 482; 436; 455 | 30.4; 60.9; 29 |
| `tar -x` of 300 small files | 2,198; 2,630; 2,575 | 2,194; 2,462; 2,524 | 2,528; 2,785; 2,880 | 873; 979; 898 | 13.7; 12.9; 13.5 |
| Those files walked, cold | 249; 216; 270 | 177; 190; 187 | 257; 281; 270 | 31.6; 38.2; 30.6 | 5.18; 7.12; 7.23 |
| Those files read, cold | 520; 558; 514 | 490; 511; 575 | 678; 694; 681 | 265; 296; 257 | 4.19; 4.83; 4.12 |
| Those files removed | 709; 736; 741 | 737; 771; 805 | 736; 818; 845 | 124; 131; 119 | 8.25; 9.08; 8.6 |
| `rsync -a` of such a tree | 4,298; 4,495; 4,895 | 3,973; 4,482; 4,380 | 4,509; 4,162; 4,900 | 1,861; 1,970; 1,989 | 82.8; 80.9; 78.5 |
| `ls -l` of 2,000 files, cold | 3,544; 3,708; 4,023 | 2,317; 2,530; 2,551 | 5,168; 5,046; 5,414 | 520; 522; 543 | 17.9; 24.4; 16.9 |

### B: `stream texture plain-burst`, and `burst` with `BUSY=1`

| | Default | Leases | bd3f0ca6 | MooseFS | Local disk |
|---|--:|--:|--:|--:|--:|
| 120 MiB written | 293; 192; 196 | 343; 199; 178 | 275; 281; 239 | 703; 364; 291 | 55.3; 35.9; 29.6 |
| Those read on another mount | 338; 216; 206 | 397; 107; 102 | 211; 251; 179 | 734; 221; 222 | 14.9; 13.6; 13.6 |
| 600 tiles of a 19 MiB texture, cold | 285; 249; 214 | 180; 98.1; 92.6 | 254; 364; 250 | 238; 244; 206 | 1.22; 1.51; 1.13 |
| Those tiles again | 220; 174; 129 | 22.7; 16.1; 18.7 | 177; 243; 198 | 2.75; 3.23; 1.99 | 1.17; 1.39; 0.984 |
| That file in 8 KiB reads, warm | 789; 692; 504 | 110; 87.2; 73.6 | 633; 880; 722 | 6.13; 7.01; 5.84 | 4.13; 4.51; 3.97 |
| That file mapped, warm | 58.9; 47.2; 39.3 | 17.1; 18.1; 16.6 | 44; 50.2; 42.9 | 5.49; 4.21; 4.02 | 1.5; 1.57; 1.5 |
| `plain-burst`, p99 | 33.6; 29.2; 16.7 | 49.8; 42.3; 21 | 123; 36.7; 23.6 | 37.7; 20.6; 14.4 | |
| Its longest save | 41.1; 41.1; 20 | 82.8; 69.4; 55 | 214; 42.6; 29.4 | 51.1; 28.8; 16.1 | |
| `burst` with every core busy, p99 | 2,298; 1,108; 1,301 | | 2,672; 1,434; 1,099 | 185; 27.9; 33.5 | |
| Its longest | 2,432; 1,244; 1,464 | | 3,373; 1,838; 1,371 | 258; 35.1; 43.5 | |

### C: `burst` under other conditions

The old paths are those of `REALMFS_TEST_OLD_KERNEL=1`, on Linux 6.18.

| | Default | Leases | bd3f0ca6 | MooseFS |
|---|--:|--:|--:|--:|
| `burst`, p50 | 12.2; 11.6; 9.6 | | 15.5; 14.4; 15.3 | 10.3; 8.7; 7.2 |
| p99 | 38.6; 41.1; 28.5 | | 59; 57; 101 | 36.3; 27.3; 24.4 |
| p99.9 | 44.8; 52.1; 37.1 | | 82.5; 69.6; 143 | 44.7; 29.8; 27.1 |
| The longest | 51; 53.7; 38.3 | | 86.4; 71.6; 182 | 51.5; 32.1; 27.7 |
| p99 with TLS | 38.4; 37.9; 34.3 | | 63.7; 64; 74.8 | |
| p99 without snapshots | 32.6; 32.8; 28.9 | | | |
| p99 on the paths of Linux before 6.6 | 766; 714; 752 | | | |
| p99 of further runs of bd3f0ca6, which has no switch for those paths | | | 61.9; 51; 49.5 | |

### D: deep trees, and `real-frames`

For the deep trees, `realmfs bench` was given a directory eight levels below each mount.

| | Default | Leases | bd3f0ca6 | MooseFS |
|---|--:|--:|--:|--:|
| `tar -x`, eight directories deep | 2,150; 2,659; 2,825 | | 2,562; 2,550; 3,634 | 812; 1,050; 1,367 |
| That tree walked, cold | 213; 257; 415 | | 278; 247; 337 | 34.5; 33.1; 40.5 |
| and read | 706; 725; 863 | | 747; 847; 1,057 | 272; 276; 345 |
| and removed | 680; 813; 1,002 | | 763; 839; 1,139 | 116; 122; 176 |
| `rsync -a`, eight directories deep | 4,071; 4,496; 6,408 | | 4,650; 5,139; 6,848 | 1,852; 1,827; 1,801 |
| `real-frames`, p50 | 363; 467; 603 | | 857; 515; 472 | 1,679; 5,656; 1,345 |
| Its p99, which is the longest of 30 | 2,234; 1,076; 2,107 | | 6,323; 2,953; 4,614 | 11,227; 23,910; 8,002 |

## An earlier build

`25af57f8` and `bd3f0ca6` ran in turn, three times each, on quiet virtual machines with 32 cores: `SCALE=0.2 SETTLE=0.5 scripts/compare`, with default mounts.
MooseFS ran beside each, and its column has the runs beside `25af57f8`. Times are in ms. No answer was wrong.

| | bd3f0ca6 | 25af57f8 | MooseFS | Over MooseFS | Target |
|---|---|---|---|---|--:|
| `burst`, p99 | 62.5, 57.5, 54.2 | 32.6, 31.4, 33.6 | 26.1, 25.9, 29.9 | 1.25, 1.21, 1.12 | 0.9 |
| Its longest save | 74, 87, 72 | 42, 43, 42 | 31, 31, 32 | | |
| A first task | 1,464, 1,252, 1,466 | 940, 898, 1,051 | 505, 451, 487 | 1.86, 1.99, 2.16 | |
| A second | 1,322, 1,368, 1,501 | 888, 852, 985 | 414, 391, 376 | 2.14, 2.18, 2.62 | 2.5 |
| A third | 1,535, 1,407, 1,596 | 923, 869, 917 | 376, 399, 378 | 2.45, 2.18, 2.43 | 2.5 |
| A first pinned task | 166, 169, 152 | 161, 149, 177 | | 0.32, 0.33, 0.36 | 0.25 |
| A third | 57, 52, 64 | 53, 53, 47 | | 0.14, 0.13, 0.13 | 0.12 |
| **On a second machine:** `burst` with TLS, p99 | 73, 81, 178 | 33.1, 37.4, 42.4 | | | |
| 24 MiB as an EXR | 117, 108, 116 | 96, 100, 105 | 209, 190, 214 | 0.46, 0.53, 0.49 | 0.33 |
| 1 MiB by rename | 17.6, 17.9, 18.2 | 16.1, 15.7, 16.8 | 15.1, 14.1, 17.4 | 1.07, 1.12, 0.97 | 0.8 |
| 16 MiB in 4 KiB writes | 254, 255, 161 | 194, 151, 257 | 412, 357, 444 | 0.47, 0.42, 0.58 | |
| `tar -x` | 2,744, 2,964, 3,219 | 2,115, 2,001, 2,556 | 872, 950, 880 | 2.43, 2.11, 2.90 | 1.8 |
| That tree walked, cold | 245, 276, 313 | 245, 214, 275 | 29, 31, 32 | 8.5, 7.0, 8.7 | |
| and read | 581, 660, 790 | 517, 502, 610 | 252, 259, 255 | 2.05, 1.94, 2.39 | |
| and removed | 818, 743, 856 | 730, 812, 714 | 109, 125, 108 | 6.7, 6.5, 6.6 | |

Beside `bd3f0ca6`, MooseFS's p99 was 32.5, 26.9 and 53.7. Only the warm task met its target, in five figures of six.
