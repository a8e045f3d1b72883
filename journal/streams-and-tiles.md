# Streams, tiles and the size of the cache

## The cache

Debian's Blender and its libraries, started three times from a live mount with leases, on a busy machine:

| | MB received | Seconds |
|---|---|---|
| A cache of 128 MiB | 538, 532, 531 | 4.4, 4.2, 3.9 |
| One that grows | 425, 0, 0 | 3.8, 1.7, 1.9 |

The first start also gains from a second change, which we did not time alone: a page fault, which the kernel widens to 128 KiB, used to pass for a stream and cost a MiB.
An idle mount has 5.9 MB of its own memory, where it had 5.7.

| How to give way | Verdict |
|---|---|
| Poll the available memory, and keep a quarter of all in reserve | Chosen. A render would have to fill the reserve within 250 ms to get ahead of it. |
| `MADV_FREE`, so that the kernel takes pages at will | Not built. A page that was taken reads as zeros, so every read would need a checksum. |
| The kernel's pressure events | Not built. They come when programs already stall. |

Metadata grows too, to a quarter of the cache. A directory that outgrew it used to be dropped whole, and fetched again a page for every two names:
499 pages for 1,000 lookups in the test. Pages are now fetched ahead only until the directory has half of the cache.

A scan of a file that is larger than the cache would push a task's software out, and gain nothing itself. Once such a scan has read a quarter of the
cache's size, what it has passed is dropped first.

## Streams

**The slowdown that was none.** [One comparison](comparing-with-peers.md) had a cold read of 120 MiB at 199 ms, against 138 for 5a6ff27, as medians of three.
The read path had the same logic. In twelve alternating reads each on a quiet machine, 5a6ff27 took 113 ms (86 to 369) and its successor 107 (94 to 151).

Each try alone, with `dd bs=1M` on another mount of the quiet machine, in ms. A third round is left out, since the host kept the machine's CPUs waiting for 242 s.
The tries are in commit d4dbf5ba.

| | 120 MiB, median of 6 | 600 MiB | And again |
|---|--:|--:|--:|
| Before | 107 | 495, 440, 398, 432 | 444, 428, 375, 355 |
| **The larger cache, and 16 objects ahead** | 115 | 691, 420 | 232, 232 |
| With buffers faulted in by one call | 106 | 418, 395 | 223, 197 |
| With huge pages for buffers | 92 | 1,605, 388 | 229, 231 |
| With direct reads at the stores | 108 | 410, 416 | 215, 243 |
| With five processors from the start | 91 | 426, 382 | 238, 214 |

Page faults on new buffers were a fifth of all the CPU, so we expected much of huge pages. They were four times slower whenever the host had
to supply the memory first. Direct reads gained nothing, and would make every reader of an asset go to the disk.
Reusing buffers was not built: a cache that is growing has none to reuse.

**The window** is twice the objects that arrive in the time of the quickest one. While the link has room, that doubles each round trip, and once objects queue it stands still.
Growing it whenever the reader waits would have needed no measuring, but on a full link the reader always waits.
A stream also fetches the next page of its object map ahead. Otherwise it would run dry every 256 MiB.

## Tiles

3,000 tiles of a 96 MiB texture touch about 1,350 of its 1,536 blocks, and each was a round trip. Now an object is fetched whole once its blocks have cost as much time
as that takes, and at the third block at the earliest. The tiles make 422 calls. On a slow link the rule waits for more blocks, and a lone tile always costs 64 KiB.
The worst case is three tiles in each object, which fetch six times their blocks.

## Beside MooseFS

`SCALE=0.2 MOUNTS=2 scripts/compare`, on 32 cores, in ms. The tasks include their save. The ratios are of the medians.

| | Local disk | MooseFS | b9fb4349 | Over MooseFS | With four processors |
|---|--:|--:|--:|--:|--:|
| A first task, pinned, with a VM's defaults | 12, 14, 12 | 430, 746, 523 | 198, 246, 152 | 0.38 | 135, 124, 131 |
| The third | 8.2, 9.4, 9.9 | 342, 529, 445 | 40, 63, 48 | 0.11 | 36, 43, 36 |
| 120 MiB, cold, with leases | 13, 13, 13 | 660, 245, 247 | 314, 236, 144 | 0.96 | 105, 119, 101 |
| 600 tiles, likewise | 1.4, 1.2, 1.2 | 259, 366, 275 | 97, 178, 84 | 0.35 | 88, 75, 70 |
| 300 small files, likewise | 4.7, 5.4, 5.0 | 256, 324, 256 | 402, 518, 343 | 1.57 | 404, 453, 345 |

The small files' data now comes ahead of their reads. What is left of that row is the live path, at 15 requests of the kernel for a file.

The last column is commit 3e7d2b0a, where a mount starts with four processors and not two. It flatters the change: the host kept the machine's CPUs
waiting for 12 s in its runs, and for 79 s in the others. The cleaner pair under "Streams" gained a fifth. But [four once cost a save 12% more CPU](mount-costs.md),
and we did not measure saves again, so it was not taken. [A later trial](roofline-of-reads.md) showed less gain, and took the buffers that are faulted in by one call.
