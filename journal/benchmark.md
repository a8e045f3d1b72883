# Timing a save fairly, and checking the answer

## From when is a save timed?

A loop that starts a save when the last one ends reports a five-second stall as one slow save. So
saves fall due on a schedule. Three ways to keep one were considered; only the last was built.

- A schedule for each worker. A save then queues behind its own worker's last one even when the
  system has room. That adds more to the slower of two systems, and would flatter the faster.
- One schedule, timed from the due time exactly. Go's timers wake late by 0.5 ms at p50 and 1.2 ms
  at p99 on a quiet machine, and by 3 ms on a busy one. A whole 1 MiB save to a local disk takes
  1.5 ms, so we would be measuring the timer.
- One schedule and a pool of workers. A free worker takes the next save, makes its data and sleeps.
  The time is the save's own, plus however long it was overdue when a worker came for it. The rest
  is reported apart, as `generator-lag`.

Workers also do the checking. When all 64 are busy, that lengthens the queue: the error is against
the system, never in its favour. All samples are kept, so percentiles are exact.

## What may a reader see?

Data is a hash of a random key and the offset, so the checker keeps a key for each version and no
bytes. Each change has a tick for when it began and one for when it was confirmed, and a snapshot
has two for its request. With no change between them, the file must match to the byte and be
listed or not as expected. Otherwise each 4 KiB block must come from a version that overlaps. A
snapshot thus costs the checker two numbers, whatever the size of the tree.

Reading all of every snapshot would outweigh the saves. A review reads the two frames that changed
nearest to the request, which are the likeliest to be on the wrong side of it. The tests run the
checker on a file system with planted flaws.

## Wrong guesses

- The first run on CephFS gave 39 wrong answers, and we suspected the checker. But a ten-line loop
  (patch and fsync an open file on one mount, open and read it on another) got stale bytes 197
  times in 200 from ceph-fuse 16.2.15. The comparison counts them and goes on.
- We assumed that every call returns. On CephFS a read of such a file sometimes waits until the
  writer next touches it, which at the end of a phase is never; one run hung for ten minutes. Now
  the held files are reopened after 10 s without progress, which counts as a failure, and a call
  that takes three minutes ends the run.
- Idle memory was first measured after the shots had been filled, and showed 60 MiB for a mount.
  Before any file is made it is 26 MiB.

## A check on the instrument

Saturated with 64 KiB files, CephFS gave 1,553 a second at 5.1 ms of server CPU each. An earlier
measurement with other tools gave 1,600 and 4.9 ms.

## Earlier comparisons

Each was on another virtual machine of the same kind. Medians; times are in ms.

| realmfs, CephFS | `0b5fda3` | `871925c` | `87803fc` | `9d65fb2` |
|---|--:|--:|--:|--:|
| p99 save | 26, 185 | 27.6, 586 | 27.4, 127 | 19.1, 191 |
| CephFS's range | | 97 to 2,022 | 77 to 192 | 65 to 199 |
| 64 KiB files a second | | 4,695, 1,221 | 4,297, 1,061 | 5,905, 1,163 |
| Server CPU for each | | 2.10, 5.79 | 2.12, 6.85 | 1.64, 5.97 |
| Large frames, MiB/s | | 782, 296 | 595, 271 | 710, 370 |
| p99 cold read of a frame | | 8.50, 11.6 | 17.6, 16.1 | 17.0, 23.0 |
| The baseline's p99 save | | 40.9 | 64.3 | 40.6 |
| The floor | | 3.65 | 5.56 | 6.34 |

We took the main target for met after the first two, and the third missed it. In the second the baseline
stalled for 2 s as well, so CephFS's 586 may have been the machine's. The third machine was slower: the
floor and the baseline, whose code is the same, took half as long again. So only ratios carry over, and a ratio
of two p99s needs more than three short runs to settle a margin of a tenth.

We ran the fourth because two fixes had moved the commit that the fault check covers. Neither changes the save path, so
we settled beforehand to show it beside the third, and to call a target met only if both meet it. Four verdicts differed:
the main one, small files and the cold read for the better, and the hot asset for the worse. The machine's speed also
drifts within a set: the floor, timed last, was the slowest yet, while the baseline's main job, timed first, was the fastest.

In the second, one run of `snapshot-latency` on CephFS gave no result, and we had not kept its error. In the fourth
it happened again: an operation had not returned in three minutes.
