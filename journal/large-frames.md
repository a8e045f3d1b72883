# Where a large frame's time goes

**Target** 24 MiB in OpenEXR's writes at a third of MooseFS's time, and one frame that fills 10 Gbit/s. **Both are missed.** It took 89, 102 and 101 ms, against 190, 200 and 218: about half.

All figures are from quiet virtual machines with 32 AMD cores, six stores on one disk, and a default mount. Each table is from one machine, in three rounds, in ms.
The build `2fc2a700` had a switch for each trial. Those switches, and the scripts that ran them, are lost.

## The roofline

| | 24 MiB in 840 writes |
|---|--:|
| 10 Gbit/s | 20 |
| Three copies on the one disk, with all that follows: a close that has to stage everything | 33 to 41 |
| The requests alone, if writer and reader share a core and nothing is copied | 31 to 34 |

These can overlap, and the last object and the commit add 5. So the limit is about 43, which is 0.21 of MooseFS. By its requests alone, no such frame can go faster than 6 Gbit/s.

## The stores are not the limit

We expected them to be. On four crowded cores the writer did wait for the window, for 28 ms of each frame. But on the quiet machine the close takes 5 ms, and none of this changes the writes:

| The writes of | 24 MiB, as OpenEXR | The mount's first such frame | 300 MiB by 1 MiB |
|---|---|---|---|
| As it was | 96, 98, 118 | 125, 121, 130 | 444, 433, 576 |
| A fixed window of 32 MiB | 87, 119, 119 | 112, 167, 122 | 415, 549, 449 |
| Six Go processors in every node | 99, 102, 115 | 123, 124, 131 | 432, 502, 492 |
| The stores on a tmpfs | 96, 100, 92 | 139, 140, 121 | 686, 406, 447 |
| **Memory that is prepared ahead** | 105, 106, 101 | 108, 114, 97 | 355, 417, 532 |
| That, the window and the processors | 100, 99, 89 | 109, 121, 124 | 405, 462, 397 |
| Those, and **a forwarder that lends its buffer** | 99, 101, 105 | 105, 107, 112 | 381, 382, 388 |
| Those four, and hardly any collections | 100, 102, 91 | 111, 108, 114 | 341, 403, 404 |
| The first three, and no forwarder | 97, 90, 99 | 102, 141, 93 | 356, 416, 385 |

A frame's header costs nothing to speak of. Its object leaves with the others, and the bytes that are written back into it go as a patch, beside the last object.

## Sending makes every write slower

So we took one cost at a time out of the mount, which by then had [several readers](several-readers.md). Some of these store wrong bytes.

| | The writes | The close | The mount's involuntary switches |
|---|---|--:|--:|
| As it was | 124, 103, 117 | 6 | 450 |
| No copy | 106, 90, 101 | 6 | 500 |
| Memory prepared ahead | 109, 106, 111 | 6 | 540 |
| Polls of 2 ms, and no pauses | 108, 98, 102 | 6 | 370 |
| The last two together | 96, 99, 95 | 6 | 320 |
| Four objects leave at a time | 97, 97, 97 | 10 | 280 |
| Prepared memory, and a stager that leaves the writer's core | 111, 115, 106 | 6 | 460 |
| **Nothing is sent until the close** | **47, 43, 43** | 38 | 850 |
| That, with prepared memory | 40, 39, 42 | 36 | 860 |
| That, with no copy | 31, 34, 34 | 34 | 850 |

**The same write takes 50 µs while nothing is sent, and 120 otherwise,** however far it is from the start of a staging. The last column shows why. With nothing else to do, the kernel keeps the writer on the
reader's core, and they take turns there, once for each write. While other threads work, they mostly have a core each, and every answer needs an interrupt, which is dear in a virtual machine.
That is inferred from the counts. We did not trace that machine's scheduler.

So this row is bound by where the kernel wakes the writer, and not by copies, checksums or the disk. With the two on one core, a frame would take about 46 ms.
[A thread that answers from the writer's core](several-readers.md) was tried for that, and gained nothing that showed.

Sending nothing until the close gives 75 to 86 here. **We did not take it.** It wins only where the stores are on the same machine: at 10 Gbit/s it would draw about level, and at 1 Gbit/s lose by the whole time of the writes.
Every other save on the mount would also wait for the whole frame (P2).

## What was kept

| Change | Its own gain | Its cost |
|---|---|---|
| Another goroutine clears and faults in a large file's memory (`save/slabs.go`) | About 5 ms of each frame above, and 15 of a mount's first. That is near the noise in any one pair. | Up to 2.5 MiB, for 0.1 s after the last write |
| A forwarder's replies use the request's buffer (`transport/loan.go`) | The two copies were 8% of the stores' CPU in a profile. It shows in no frame's time. | A count of users on that buffer |
| Small writes count a quarter towards [being a stream](beside-a-stream.md), so a frame of 200 MB does not rest | Beside a small save every 90 ms, 200 MiB took 1,040, 1,125 and 1,250, and then 839, 802 and 828. Alone it takes about 790. | Those saves took 12, 12 and 14, and then 15, 15 and 15. A stream in small writes holds them up for its first 256 MiB. |

The last was timed with a limit of 256 MiB for all writes, and together with two switches that gained nothing alone that we could see: cuts at 32 MiB, and stores that write every large record in place.

Reusing the memory would spare the clearing too. But stagers, third copies and readers all use logged bytes without a lock, and one mistake in counting them would store wrong bytes. The bound on the gain is the row "No copy".

## A small frame's close

Staging 400 KB takes 2.2 ms. On a crowded machine, the disk's part was this, as medians of 100 direct writes:

| Into blocks that are | The write | The sync |
|---|--:|--:|
| allocated beyond the file's end, as in a new segment | 0.55 | 0.29 |
| allocated within its size | 0.54 | 0.33 |
| written before, as in a spare segment | 0.41 | 0.30 |
| The first row for 64 KiB | 0.29 | 0.31 |

Nothing here was built. The gains are reasoned.

| Idea | Why not |
|---|---|
| Give a segment its size at once | It gains nothing. |
| Fill new segments with zeros first | It gains 0.14 ms, and writes every new byte twice. |
| Send the first part of a small frame while it is written | The rest still needs its own write and sync, so about 0.5 ms goes. The stores' calls double, a quick writer's close waits for both, and by the table above the writes get slower. |
| Let a small file's bytes ride in its commit | It spares about 1.3 ms of a file's 7 or 8 in `tar`. But reads, patches, clones, backups, coding and fsck must all learn of bytes that no store has, and those go into every meta's log. |
