# A run of two hours

**The questions.** Do memory, descriptors, disk and latency level off? And was the drift of an earlier run's median save, from 12 to 19 ms, the cluster's or the machine's?

`scripts/long-run` served the main job with TLS, beside takes, a schedule, coding and purges. Every third minute a server was killed, paused or wiped.
The build was from just after `ee7a7d68`, and so before this round's changes to reads, pins and leaders. The machine ran other work throughout.

All 2.2 million checks of the main job passed, as did those of 3,621 takes, and `fsck` at the end. The longest save took 5.2 s. These are medians of each 20 minutes:

| Until minute | 20 | 40 | 60 | 80 | 100 | 120 |
|---|--:|--:|--:|--:|--:|--:|
| The machine's load | 70 | 52 | 121 | 72 | 57 | 46 |
| Median save, ms | 9.9 | 8.0 | 13.6 | 11.3 | 9.4 | 8.5 |
| A meta, MiB | 180 | 201 | 227 | 233 | 237 | 239 |
| Its descriptors | 57 | 60 | 62 | 65 | 68 | 68 |
| Its disk, MiB | 47 | 59 | 69 | 74 | 78 | 82 |
| A store, MiB | 29 | 33 | 33 | 34 | 33 | 35 |
| Its disk, MiB | 395 | 535 | 549 | 622 | 720 | 822 |
| The mount that grew more, MiB | 4,398 | 9,407 | 9,568 | 9,662 | 9,738 | 9,818 |

The store's descriptors stayed at 59, and the mounts' rose and fell below 300.

**Latency does not drift.** The median follows the machine's load. At the end the old cluster took 8.4, 10.0 and 7.9 ms, and a new one in turn with it 11.5, 11.6 and 9.7.

**Disk did not level off.** A take's inputs are kept for a week, also after its shot has been purged, and the script published new ones for each. So over 3,000 hidden snapshots had piled up.
We infer that those explain the growth. The script now cancels each take first.

**The mounts filled their caches** with the data of deleted files in 20 minutes, and one then still grew by 4 MiB a minute. The cache [now gives such data back](../docs/caching.md#memory), which this run did not have.

## The second run

This was 0143481b, on three cores that other work shared, and so without the later fixes. All 2.2 million checks passed, as did those of 2,825 takes, and `fsck`. The longest save took 4.0 s.

| Until minute | 20 | 40 | 60 | 80 | 100 | 120 |
|---|--:|--:|--:|--:|--:|--:|
| The machine's load | 113 | 107 | 107 | 53 | 34 | 31 |
| Median save, ms | 19.1 | 14.5 | 17.7 | 19.6 | 13.3 | 14.2 |
| A meta, MiB | 179 | 205 | 229 | 234 | 249 | 250 |
| Its descriptors | 64 | 67 | 69 | 72 | 71 | 72 |
| Its disk, MiB | 46 | 57 | 69 | 73 | 76 | 80 |
| A store, MiB | 29 | 32 | 33 | 33 | 34 | 34 |
| Its disk, MiB | 331 | 394 | 395 | 395 | 395 | 395 |
| The larger mount, MiB | 1,010 | 972 | 922 | 949 | 1,159 | 1,111 |

**The stores' disks and the mounts' memory now level off.** A mount stays near 1 GiB, where it had reached 9.8. Latency does not drift: at the end the old cluster took 5.6, 6.3 and 10.3 ms, and a new one 5.4, 6.9 and 8.3.

**A meta's disk still grows,** by about 4 MiB in 20 minutes, as in the first run. We have not traced what fills it. Its memory was level only for the last 40 minutes, which is too short to be sure.
