# What small files and the slowest saves wait for

Figures are from a quiet virtual machine with 32 cores and one disk, through FUSE, with fsync. The main job has
4 mounts; `small-files` and `one-directory` have 16, and 256 workers. Each cell has three runs, taken in turn
with the other columns'. Stages were timed with probes that were not kept.

## Nothing had got slower, but for word of a close

| | `87fcd26` | `d5bcbd8`: digests, permits, quotas, marks, metrics |
|---|---|---|
| Main job, 10 s: p99 save, ms | 25.7, 19.8, 18.6 | 21.3, 18.0, 18.4 |
| 64 KiB files a second, 2 s | 3,367, 3,877, 3,942 | 3,391, 3,784, 3,497 |
| the metas' CPU for each, ms | 1.50, 1.33, 1.33 | 1.55, 1.47, 1.50 |

Each file now costs one more call, which takes its mark back. This was without TLS.

## The slowest saves

One run of 12 s at `d5bcbd8`. Mean times, in ms:

| | open | writes | fsync | close | rename | a store's write and sync | a Raft sync | a commit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| all | 3.3 | 1.2 | 5.2 | 0.2 | 3.2 | 1.5 | 0.6 | 1.6 |
| during the slowest 2% | 5.5 | 1.4 | 7.5 | 0.2 | 4.6 | 1.8 | 0.7 | 2.1 |

We had suspected new segments, compaction and the collector. But no step stalled: the longest write, sync or
allocation took 3 ms. Twelve of the 17 slowest were saves by rename, which make three commits, and all but one
overlapped 2 to 6 other saves. They share the disk, and on one mount a create or a rename waits for the other save's
staging and commit (P2). So the p99 is about twice the median, and falls only with it.

## Small files

A mount made one file in a directory in each 7 ms: a lookup (1.0), the last file's staging (2.5), and a commit
(3.0), all under the kernel's lock on the directory. In `small-files` the busiest directory set the pace.

**The write waits, so that nobody waits for it** (`client/through.go`). P2 orders a write before whatever begins
after it has returned. One that returns only once it is committed holds up nothing. So if eight new files in a row
had one write each, and threads are meeting in the log, the next such write waits for its commit, and its close has
nothing left to do. It takes its place in the order at once if anybody reads it, asks its size or syncs it, and
after 250 ms it returns as usual. A wrong guess costs one commit and one lease.

A shard takes one commit at a time from a session, so such writes go along with the next create. Without that, one
run gave 4,374 and 2,364 files a second, against 4,813 and 2,761. At first we asked whether another thread was
waiting at that very moment. After one miss, though, all threads are answered together, and the next write misses too.

**No lookup before `O_EXCL`** (`internal/mount/exclusive.go`). The create asks the same question. This needs an
absolute path without links, and procfs. Without `O_EXCL` it would be wrong: a sandbox that may write a file and not
create one would be refused. Before a rename, the kernel would count the links of the wrong file
([which can be avoided](slowest-saves.md#the-rename)).

## CPU

**Go's monitor thread** was 22% of a store's CPU for large frames. It sleeps 20 µs at a time, and a timer slack of
1 ms on that one thread stretches that (it has [since gone](server-cpu.md)). That takes 24 processors, and CAP_SYS_NICE, which the
packaged servers do not have. In one pair of runs of the main job, a save cost the mounts 13.2 ms of CPU with it and 18.0 without, the
stores 6.5 and 8.0, and the metas 16.1 and 17.7.

**The copy into an aligned buffer** was 18%. A large record's header now fills a page, so its data goes to the disk
from the buffer in which it arrived. That page was padding before.

## Together

| | Before (`e2834a2`) | After |
|---|---|---|
| Main job, 10 s: p50 save, ms | 12.2, 12.2, 12.1 | 9.8, 11.2, 9.9 |
| p99 save, ms | 28.4, 23.8, 22.5 | 19.0, 22.3, 20.6 |
| 64 KiB files a second, 2 s | 3,023, 3,112, 3,116 | 4,813, 3,683, 4,551 |
| in one directory | 1,881, 1,956, 1,745 | 2,761, 1,773, 3,036 |

In the second run of "after", the host kept the machine waiting five times as long as in any other. The main job's
gain is not certain: on another machine the old code gave p50 9.1 to 10.6 and p99 18 to 21 (the first table).
With the fix for the missed write (`bd0f831`), on a fresh machine:

| | Before (`e2834a2`) | After |
|---|---|---|
| A lone save, ms | 6.8, 8.4, 7.4 | 6.7, 7.3, 6.5 |
| over the floor | 1.02 (the floor was disturbed), 2.29, 2.22 | 1.89, 1.90, 1.91 |
| 64 KiB files a second, 3 s | 3,792, 3,514, 3,671 | 5,296, 5,191, 5,327 |
| server CPU for each, ms | 2.56, 2.59, 2.50 | 1.88, 1.91, 1.86 |
| in one directory | 2,128, 2,254, 2,323 | 3,233, 3,005, 2,932 |
| Large frames, 1.5 GiB: MiB/s | 713, 955, 1,004 | 992, 980, 990 |
| server CPU for a GiB, s | 6.33, 4.73, 4.59 | 3.89, 3.88, 3.62 |

The main job once more, for 9 s, on a third machine. `bdcfd36` has other work too, such as confirming a path in one go:

| | Before (`e2834a2`) | After (`bdcfd36`) |
|---|---|---|
| Close only: p50 save, ms | 11.7, 11.3, 11.1 | 9.0, 10.1, 10.3 |
| p99 save, ms | 27.3, 22.2, 21.3 | 17.7, 19.5, 20.1 |
| With fsync: p50 save, ms | 10.9, 11.9, 12.1 | 10.0, 10.4, 11.3 |
| p99 save, ms | 22.3, 24.6, 24.4 | 20.0, 21.3, 24.6 |

That is about an eighth less. A p99 here rests on 640 saves, and with fsync the ranges overlap.

## What is left

Small files now keep most of the 32 cores busy, half of that in the mounts, and the profiles are flat: a fifth is the
scheduler, and applying commands a fifth to a third of the metas'. In one directory each create still takes a whole commit.

- **Eight processors for each process** (`GOMAXPROCS=8`, with the late monitor) gave 5,669, 5,816 and 5,708 files a
  second, at 1.75, 1.71 and 1.72 ms of server CPU, and 3,061, 3,252 and 3,231 in one directory. It is not the default,
  because go-fuse's readers can then hold every processor, and we have no figure for what that does to the p99. It
  needs a limit on those readers first.
- **Word of a close could go with the next commit.** We wrote that, and dropped it unmeasured: for 20 ms another
  client's snapshot called a closed file unfinished.
- **Sending a frame while it is still being written** would hide up to 1 ms of each save on loopback. The stores would
  have to hold pieces in memory until the header comes. It was not built.
