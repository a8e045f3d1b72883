# Fewer steps in a save

**Problem** The p99 save was 1.55 times MooseFS's, and `tar -x` took 2.5 times as long as on CephFS. We counted what a save does, and removed what no promise needs.
**That gained 6% for a lone save, 11% without clocks, and 13% for `tar -x`. All the targets are still missed.**

## The counts

At `d2720945`, from time stamps on every request, call and sync. Each commit is three syncs, and a file's bytes are three more. Every file also has three calls to stores, and one that tells of its close.

| | The kernel's requests | Commits | Reads at a shard, with leases | Without clocks | Now |
|---|--:|--:|--:|--:|---|
| A save by rename, beside other mounts | 26 | 3 | 3 | 16, of which 4 ask the followers | 15 without clocks, and none asks the followers |
| A file of `tar -x` | 20 | 4 | 0.1 | about 5 | 3 commits |
| A file of `rsync -a` | 38 | 6 | 0.4 | not counted | 5 commits, and one more read |
| A file of `rm -r` | 5 | 1 | 0.1 | not counted | The same |

One commit makes the metas switch threads 36 times, and the mount 6 times. We did not count allocations, which take 5 to 6% of the CPU in both.

## What was removed

- **A `chown` or `chmod` that alters nothing makes no commit** (`client/same_attr.go`), if the file is open for writing and its ctime is under 10 ms old.
  We had [refused that](kept-leases.md#not-built), since the call moves the ctime. But before Linux 6.13 a local disk kept the ctime only to a clock tick.
  The client still makes sure that its record is the latest, and still confirms all earlier writes.
- **The client keeps its goroutines** (`internal/process/workers`). Each new one copied its stack several times on the way to the socket.
- **A store says how long it had a write's bytes,** and the client leaves that out of [its link's speed](way-of-the-bytes.md). Two frames at once had seemed too much for loopback, and went by way of a ping and a forwarder.
- **The mount guesses a writer's process,** and checks the guess with `tgkill`. Any thread but the main one had cost a read of procfs, between a create's commit and its answer.
- **A mount without clocks does not read the file that it has just made.** The kernel checks its permissions in the same `open`.
- **Its lookups [need no followers](lookups-in-a-term.md) either,** once a majority has confirmed that leader during the same system call.
- **[Turns](taking-turns.md#on-a-slow-machine) no longer break down on a slow machine.**

## Each change's gain

Clusters stood side by side on five cores of a noisy machine, and took turns at saving 400 KB by rename. Medians of three runs, in ms. Each row adds to the one above.

| | With leases | Without clocks |
|---|---|---|
| Before the sums for `du` | 15.1, 13.8, 15.2 | |
| With the sums | 15.1, 13.9, 15.1 | |
| Kept goroutines | 14.9, 13.2, 15.1 | 17.2, 15.2, 21.6 |
| The link's speed, and no read after a create | 14.5, 13.0, 14.4 | 16.3, 14.4, 20.0 |
| The guess at the process | 14.2, 12.7, 14.2 | |
| Lookups without the followers | | 15.9, 13.5, 18.6 |

The last row also saves 7 to 9% of the metas' CPU. The next table is from a quiet machine with 32 cores, with leases, in three runs in turn. The trees have 150 files, and the stream 256 MiB.
The two scenarios ran at a steady 320 saves a second for 3 s, and the host disturbed their first run.

| ms | `5a6ff27` | `d2720945` | `5029d011` |
|---|---|---|---|
| `tar -x` | 1,481, 1,822, 1,726 | 1,523, 1,498, 1,440 | 1,413, 1,273, 1,300 |
| The servers' CPU | 1,840, 2,310, 2,150 | 1,790, 1,780, 1,700 | 1,650, 1,540, 1,500 |
| `rsync -a` | 3,370, 3,711, 3,115 | 2,146, 2,214, 2,142 | 2,173, 2,247, 2,179 |
| The servers' CPU | 3,750, 4,110, 3,420 | 2,430, 2,540, 2,500 | 2,610, 2,630, 2,610 |
| `rm -r` | 354, 505, 432 | 386, 354, 346 | 379, 399, 348 |
| The servers' CPU for the stream | 1,980, 1,820, 1,860 | 1,690, 1,760, 1,750 | 1,720, 1,710, 1,750 |
| p99 in `plain-burst` | | 35.1, 31.9, 29.2 | 39.4, 29.2, 27.5 |
| p99 in `burst` | | 90, 101, 56 | 90, 62, 59 |
| The longest save in `burst` | | 170, 209, 93 | 108, 95, 71 |

Over `5a6ff27`, the servers' CPU is 0.72 for `tar`, 0.70 for `rsync` and 0.92 for a GiB. The target is 0.67. The ranges of both p99s overlap.
**`rsync` gained nothing there, and we do not know why.** In a trace its idle `fchmod` fell from 1.3 to 0.55 ms, and one run on the noisy machine took 1,974 ms against 2,370.

## Where the rest goes

One `fchmod`, in one run with the clusters side by side on the noisy machine:

| | µs | The metas' CPU, µs | Their switches |
|---|--:|--:|--:|
| As it was | 1,336 | 1,772 | 36 |
| One Go processor in each node, so that no hand-over wakes a thread | 1,226 | 1,425 | 26 |
| Disks in memory | 840 | 1,388 | 27 |
| Disks in memory, and all nodes on one core | 547 | 574 | 13 |

So hand-overs are 8% of a commit, and the sync is 37%. The profile of the rest is flat. Applying a commit takes 80 µs in a cluster and 11 in a tight loop, we think because each step begins on a core that was idle.

**Steps hardly slow down in a burst,** as we had [believed](save-roofline.md). On the quiet machine the median commit took 1.2 and 1.4 ms at 40 saves a second, and 1.5 and 1.6 at 350.
At 350, in two runs each, the p97 of `plain-burst` was:

| | ms |
|---|---|
| As it was | 19.9, 19.6 |
| Six processors in each mount | 21.7, 22.6 |
| Six in mounts and metas, and four in stores | 19.4, 21.7 |
| Hardly any collections | 23.8, 21.6 |
| Disks in memory | 32.9, 18.0 |

**The longest saves** of one traced `plain-burst` took 21 to 23 ms. All four were by rename, and waited for other saves on their mount. Each also met a commit of 2.5 to 5 ms, whose cause we did not find.
In `burst` they took 65 ms, in line behind frames whose 4 KiB writes took 13 ms. The mount's own code is a twentieth of its CPU in such saves. A write takes 26 µs at best, and its caller must be woken each time.
`SCHED_BATCH`, a third processor, polling without pauses and more timer slack for Go's monitor each changed those writes by under 3%, in one run.

## Not built

| Idea | The most that it gains | Why not |
|---|---|---|
| One round trip for the path of a create or a rename, without clocks | 10 of 19 round trips. The target of 6 at 70 ms needs it | Nothing proves that two requests belong to one such call. It can fail after any answer, and the next can have the same registers. |
| A create or a rename that carries its own check | The same | The kernel ends calls by itself on what it was told, with EACCES or EISDIR, and follows `..` without asking. No commit comes that could mend that. |
| No lookups at all in a busy directory | 5% of the p99, by a queue model | It takes leases that paused savers would hold. |
| Ordering a create from before its wait for the directory's lock | 2%, likewise | It would rest on how often the kernel checks permissions. |
| A small file's bytes in its commit | 1.2 of `tar`'s 6.5 ms for a file | [As before](kept-leases.md#not-built). `tar` would still take over 1.5 times as long as on CephFS. |
