# The shape of a commit

**The problem.** A commit took 1.7 to 2 ms on a busy machine, for a roofline of 0.5: two round trips and a sync, each timed in a tight loop.
Sleeping and waking were over a third of a meta's CPU. We meant to run a commit on fewer goroutines, and first measured what that could gain.

## One commit, traced

These are the system calls of one `fchmod`, from `perf`, 2 ms after the one before. Times are in µs.

| | Takes | Of that, waking other threads |
|---|--:|--:|
| The mount reads the request and sends the commit | 160 | 16 |
| The leader decodes it, and sends it to a follower | 100 | 13 |
| The follower puts it in its log | 75 | 13 |
| The follower's sync | 255 | |
| It acknowledges | 110 | 29 |
| The leader applies it and answers | 115 | 12 |
| The mount answers the kernel | 75 | 11 |
| Between the processes | 70 | |

**Our guess was wrong.** A commit passes through a dozen goroutines, but Go runs each on the thread of the one before. A hand-over wakes
a second thread, which finds nothing to do. That costs CPU, but only a tenth of the time. The rest is ordinary code and system calls, which we think run so slowly because
their cores have just been idle. The sync is 2.5 requests to this disk: the data, a flush, and every other time the inode, since its ext4 has no journal.

## What we tried

Each alone, on a quiet virtual machine with 32 cores. The clusters stood side by side, and took turns every ten calls. Mounts had a virtual machine's defaults. Medians of three runs, in µs:

| | `fchmod` | The metas' CPU | `stat` by path | The metas' CPU |
|---|---|---|---|---|
| Before | 1283, 1138, 1171 | 2012, 1756, 1879 | 569, 520, 519 | 363, 323, 319 |
| **A renewal is answered by the goroutine that read it** | 1280, 1142, 1183 | 2026, 1778, 1858 | 513, 462, 478 | 272, 223, 242 |
| and the log is written directly, with `RWF_DSYNC` (`86554b01`) | 1280, 1129, 1171 | 1994, 1742, 1834 | 528, 466, 474 | 274, 233, 233 |
| Both, and batches for the follower that is not needed (`f47c36b6`) | 1279, 1125, 1168 | 1931, 1657, 1759 | 513, 465, 480 | 281, 220, 240 |
| Both, and metas start from one Go processor | 1214, 1058, 1108 | 1680, 1471, 1544 | 516, 464, 480 | 255, 213, 220 |

Four of those under load, with leases and four mounts, in ms:

| | p99 of `plain-burst` | Servers' CPU for a file in `small-files` |
|---|---|---|
| Before | 28.6, 27.3, 24.7 | 4.13, 3.93, 3.83 |
| The first two changes | 27.5, 26.4, 25.6 | 3.87, 3.80, 3.75 |
| with batches | 32.4, 20.4, 27.6 | 3.89, 3.59, 3.74 |
| with one processor | 32.9, 23.7, 29.0 | 3.96, 3.56, 3.45 |

We kept only the first. A second reader found that a shard which is stuck in applying would then hold up the client's whole connection.
So a renewal that finds the shard locked goes to a worker after all. That was added after these measurements.

- **The direct write** halved the time of a sync in fio, from 270 to 125 µs, and gained nothing here. The log was already filled ahead, and dirtied one page at a time.
  It may be worth another try on a disk with FUA, which this one lacks.
- **Batches** went to the slower follower at most every 4 ms. That saves a twentieth of the metas' CPU, and costs up to 4 ms whenever the faster follower is late.
- **One processor** never wakes a second thread for a hand-over, so it bounds what any new shape could gain at the metas: 5% of the time and 16% of the CPU.
  With it, every flush and collection stands in the way of calls. We therefore did not build a log writer of our own, or apply on the reader's goroutine,
  either of which would let a hung disk hold up heartbeats.
- **Timer slack of 1 ms** for Go's monitor thread saved 7% of the metas' CPU, and for all threads 10%, in two runs on a busy machine. It saved no time.

**The targets for a commit's time and for a small file's CPU are missed.** Under `small-files` the metas' profile is flat: the scheduler and its monitor 21%, applying 16%, the sockets 12%, syncs 11%.
What is left to gain is in fewer commits and calls for a save.
