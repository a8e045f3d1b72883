# What the fixes of level 3 cost

ced2b657 and c2842dfe took turns, three times each, on a virtual machine with 32 cores that ran nothing else:

    RUNS=1 SYSTEMS="new new-vm pinned" SCALE=0.2 SETTLE=0.5 scripts/compare DIR burst tasks

Times are in ms, in the order of the runs. No run had a wrong answer or an error.

| | Mode | ced2b657 | c2842dfe | Ratio of medians |
|---|---|--:|--:|--:|
| The main job's p99 | Leases | 38, 46, 38 | 45, 44, 45 | 1.16 |
| | Default | 135, 55, 56 | 61, 63, 62 | 1.10 |
| Its longest save | Leases | 49, 58, 43 | 58, 55, 60 | 1.19 |
| | Default | 184, 70, 78 | 82, 84, 79 | 1.05 |
| A first task | Leases | 552, 729, 568 | 638, 613, 574 | 1.08 |
| | Default | 1,568, 1,189, 1,373 | 1,471, 1,479, 1,318 | 1.07 |
| | Pinned | 157, 163, 152 | 159, 167, 155 | 1.01 |
| A third task | Leases | 600, 387, 426 | 471, 445, 392 | 1.04 |
| | Default | 1,308, 1,134, 1,147 | 1,169, 1,205, 1,210 | 1.05 |
| | Pinned | 49, 44, 48 | 38, 51, 34 | 0.79 |

Saves seem 10 to 20% slower, but every new median except that of the longest save with leases lies within the old runs' range. The disk was also slower in the new runs: fio gave 2,469 to 2,684 MiB/s, against 2,840 to 3,116.

The counts are steadier. Unpinned tasks make as many requests and calls as before. A warm pinned task makes 592 requests for 568, and 77 calls to servers for 39.

The same was repeated at a18ff5aa, which also has the fixes of quotas and crews:

| | Mode | ced2b657 | a18ff5aa | Ratio of medians |
|---|---|--:|--:|--:|
| The main job's p99 | Leases | 36, 39, 35 | 47, 47, 43 | 1.32 |
| | Default | 62, 51, 52 | 57, 66, 65 | 1.24 |
| Its longest save | Leases | 47, 58, 58 | 74, 78, 58 | 1.27 |
| | Default | 73, 77, 65 | 99, 111, 84 | 1.34 |
| A first task | Leases | 570, 573, 502 | 668, 544, 535 | 0.95 |
| | Default | 1,476, 1,250, 1,331 | 1,253, 1,348, 1,456 | 1.01 |
| | Pinned | 171, 155, 158 | 165, 148, 166 | 1.04 |
| A third task | Leases | 417, 447, 433 | 419, 485, 461 | 1.06 |
| | Default | 1,301, 1,185, 1,320 | 1,248, 1,272, 1,201 | 0.96 |
| | Pinned | 53, 37, 39 | 45, 53, 47 | 1.19 |

There the saves are slower beyond the old runs' range. We have not found which fix costs that.

It was repeated again at 0c42b54e, where snapshots are one point in time, and most changes with leases trust no clock:

| | Mode | ced2b657 | 0c42b54e | Ratio of medians |
|---|---|--:|--:|--:|
| The main job's p99 | Leases | 37, 40, 53 | 53, 54, 58 | 1.35 |
| | Default | 55, 60, 80 | 58, 68, 62 | 1.03 |
| Its longest save | Leases | 62, 50, 77 | 77, 98, 94 | 1.52 |
| | Default | 98, 76, 120 | 84, 108, 99 | 1.01 |
| A first task | Leases | 581, 541, 588 | 685, 741, 624 | 1.18 |
| | Default | 1,373, 1,403, 1,437 | 1,287, 1,484, 1,363 | 0.97 |
| | Pinned | 137, 179, 175 | 189, 160, 143 | 0.91 |
| A third task | Leases | 438, 422, 426 | 564, 656, 543 | 1.32 |
| | Default | 1,139, 1,145, 1,302 | 1,174, 1,407, 1,418 | 1.23 |
| | Pinned | 36, 49, 48 | 43, 37, 58 | 0.90 |

Mounts with leases pay most. A warm pinned task makes 93 calls to servers for 39.

And at 35f03d32, where [no open goes by a lease](fixed/bug-fix2-rm-follows-an-old-name.md):

| | Mode | ced2b657 | 35f03d32 | Ratio of medians |
|---|---|--:|--:|--:|
| The main job's p99 | Leases | 38, 47, 37 | 55, 61, 57 | 1.50 |
| | Default | 64, 56, 58 | 62, 73, 64 | 1.10 |
| Its longest save | Leases | 49, 66, 52 | 73, 83, 72 | 1.42 |
| | Default | 83, 67, 74 | 71, 119, 79 | 1.07 |
| A first task | Leases | 554, 535, 610 | 1,373, 1,199, 1,524 | 2.48 |
| | Default | 1,300, 1,259, 1,596 | 1,356, 1,704, 1,401 | 1.08 |
| | Pinned | 157, 149, 159 | 162, 158, 153 | 1.01 |
| A third task | Leases | 442, 414, 512 | 1,223, 1,330, 1,437 | 3.01 |
| | Default | 1,204, 1,239, 1,360 | 1,306, 1,438, 1,359 | 1.10 |
| | Pinned | 47, 46, 42 | 43, 38, 43 | 0.93 |

So leases now gain such a task almost nothing: it makes 3,015 calls to servers, for 11. Having the shard check the names that a change relied on might win that back, and has not been built.

And last at 50c08567. The host kept the cores waiting in the third pair of runs.

| | Mode | ced2b657 | 50c08567 | Ratio of medians |
|---|---|--:|--:|--:|
| The main job's p99 | Leases | 35, 39, 52 | 65, 52, 94 | 1.68 |
| | Default | 53, 50, 57 | 65, 62, 79 | 1.23 |
| Its longest save | Leases | 44, 56, 104 | 89, 69, 123 | 1.58 |
| | Default | 62, 77, 80 | 86, 93, 124 | 1.22 |
| A first task | Leases | 566, 472, 692 | 1,549, 1,420, 1,657 | 2.74 |
| | Default | 1,264, 1,199, 1,816 | 1,482, 1,433, 1,752 | 1.17 |
| | Pinned | 156, 134, 188 | 166, 162, 175 | 1.06 |
| A third task | Leases | 541, 390, 433 | 1,452, 1,468, 1,425 | 3.35 |
| | Default | 1,194, 1,112, 1,599 | 1,363, 1,279, 1,715 | 1.14 |
| | Pinned | 37, 36, 43 | 63, 42, 49 | 1.32 |

The other large costs are those of two modes that are no longer given: [leases by default on bare metal](limits/bug-hidden-hypervisor-gets-leases.md), and [the kernel's cache](fixed/bug-kernel-cache-is-wrong-after-a-pause.md).
The fixes were not timed one by one. Each bug's file has its other costs.
