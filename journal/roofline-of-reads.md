# The roofline of reads

## The problem

Most aims for reading were missed, and we did not know how much of each gap was ours. `ls -l` of 200,000 files and real programs had not been timed.

Unless a table says otherwise, the figures are from five reserved cores of a busy virtual machine, with three stores. Its system calls are slow, and so is the waking of an idle core.
Each try is behind a variable in commit 4b9e7aeb, whose directory `tries` has the scripts.

## One request

A C program that answers ENOENT at once shows what a request costs with no file system behind it (`tries/empty-request.c`).

| The server | µs for a request, three runs |
|---|---|
| blocks in `read` | 81, 89, 81 |
| **polls and yields, [as the mount does](polling-the-device.md)** | **35, 38, 38** |
| polls and does not yield | 32, 36, 39 |
| moves to the caller's core | 89, 66, 68 |
| polls with `SCHED_IDLE`, so that the caller may be woken on its core | 29, 21, 26 |
| polls, while a thread with `SCHED_IDLE` keeps the caller's core awake | 34, 35, 38, beside 44, 32, 38 without |
| is bound to one core together with the caller | 14, 13, 15 |

We had hoped to get the last row by following the caller. But the scheduler wakes the caller on any idle core in preference to the server's, so the two chase each other.
`SCHED_IDLE` gains a third, but a render on every core would starve such a mount. Binding a caller to a core is not a file system's business.

The mount takes 38 to 43 µs for a request of a warm task with leases. Its handlers are 12% of its CPU, the wake-up of the caller 22%, and polling 49%.
**So requests cannot get much cheaper, and the floor of each row is its number of requests times 35 µs.**

## Each row beside its floor

| | Requests | Floor | Measured | Where the rest goes |
|---|--:|--:|--:|---|
| A warm task with leases | 15,219 | 533 ms | 582, 655 ms | The handlers, and the save |
| The same on a VM's defaults | 16,351 | 572 ms | 1,093, 1,158 ms | 1,920 round trips, and a look at procfs for each step |
| The same with `--kernel-cache` | 2,600 | 91 ms | 137 to 169 ms | The task's own 12 ms, its save, and 260 opens |
| A first pinned task | 1,855 | 65 ms | 126 to 157 ms | The same, new inodes and pages, and 260 fetches beside it |
| A warm pinned task | 562 | 20 ms | 35 to 41 ms | The task's own 12 ms, and a save of 10 |
| 300 small files, walked cold with leases | 1,120 | 39 ms | 102 ms | 174 calls to shards: the files are under a second old, so there is no lease |
| Those files, read cold | 4,500 | 158 ms | 269 ms | 153 such calls, and reads of stores |
| `ls -l` of 200,000 files with leases | 3,000,410 | 105 s | 118 s | The handlers |

With leases, the floors of a task, a walk, small files and `ls -l` all lie above their aims. MooseFS is faster because its kernel keeps names and attributes for a second.
Ours asks twice for each step of a path, and [we know no exact way below that](one-round-trip.md). `realmfs pin` and `--kernel-cache` are the designs that make fewer requests.

## What each try gained by itself

| Try | Without | With | Verdict |
|---|---|---|---|
| **A pin lists up to 4,096 entries of its tree while the task starts.** A first task, ms | 202, 193, 188, 284, and in turn 139, 207, 171, 179 | 131, 125, 156, 119, and in turn 144, 157, 126, 134 | Kept. Its 25 calls for subtrees, one after another, became 4. |
| **A large reply's buffer is faulted in by one call.** 120 MiB cold, median of six | 162 (144 to 175) | 140 (123 to 156) | Kept. Page faults were 45% of the mount's CPU. |
| Four of Go's processors from the start, likewise | 162 | 135 (130 to 142), and 131 with both | Too little on top of the last, since [a save then costs 12% more CPU](mount-costs.md). |
| The same, a first pinned task | 144, 157, 126, 134 | 123, 155, 146, 133 | No gain. [An earlier run](streams-and-tiles.md) had promised a third. |
| Huge pages for those buffers, median of six | 171 | 316 | Slower |
| Leases straight after a long run of changes: the walk; the reads | 157, 150; 477, 408 | 130, 135; 355, 288 | It gains for one second after a copy, and an `ls -l` in a shot would make its saves wait for recalls. |
| Fewer yields while polling: a warm task | 680, 771, 767 | 769, 823, 829 | Slower |
| Polling 2 ms for a renewal: a warm task on a VM | 1,304, 1,388, 1,475 | 1,263, 1,629, 1,106 | Within the noise |
| No second round trip for a file that was opened before, likewise | the same | 1,233, 1,196, 1,400 | Only a bound, of about a tenth: it brings back [a wrong answer](fixed/bug-two-calls-are-taken-for-one.md). |
| No look at procfs for a directory's step, likewise | the same | 1,253, 1,438, 1,200 | Likewise |
| `--kernel-cache` keeps a file's attributes from its lookup: warm tasks | 169, 137, 136, 150 | 167, 164, 123, 130 | Within the noise, and a recall could miss an inode that is just being made. |
| No OPEN, FLUSH or RELEASE, as on a second connection for snapshots: warm pinned tasks | about 37 | 21, 38, on shared cores | Inconclusive. It could spare 260 waits, or 9 ms, and needs a second mount that every task's namespace can reach. |

### On a quiet machine

`tries/paired` on 32 cores, with six stores. Each variant has its own mount of one cluster, and they take turns. Semicolons separate three rounds. Times are in ms.

| | Every run | Median | Over MooseFS |
|---|---|--:|--:|
| A first task on MooseFS | 524, 470; 464, 455; 474, 449 | 467 | |
| Pinned, before | 218, 175, 188; 163, 145, 124; 130, 133, 124 | 145 | 0.31 |
| **Pinned, with the early listing** | 160, 138, 127; 115, 107, 113; 102, 110, 116 | 115 | 0.25 |
| A second task, likewise | 42, 31, 39; 33, 23, 25; 28, 33, 28 | 31 | 0.09 |
| A second task on MooseFS | 363, 402; 319, 381; 339, 312 | 351 | |
| Warm tasks with `--kernel-cache` | 113, 145; 114, 98; 128, 124 | 119 | 0.34 |
| and attributes from lookups | 114, 100; 93, 130; 121, 118 | 116 | 0.33 |
| 120 MiB cold on MooseFS | 544, 575, 598; 206, 190, 373; 199, 246, 202 | 246 | |
| With leases, before | 366, 242, 216; 127, 125, 122; 127, 116, 112 | 127 | 0.52 |
| **Buffers faulted in by one call** | 402, 262, 255; 112, 121, 115; 110, 116, 112 | 116 | 0.47 |
| and four processors | 275, 258, 296; 93, 105, 97; 106, 95, 89 | 105 | 0.43 |

**Neither aim is safely met.** By rounds, the first task takes 0.28, 0.25 and 0.24 of MooseFS's time, where the aim is 0.25. The stream takes 0.46, 0.56 and 0.55, where the aim is 0.5, and its gain here lies within the spread.
Four processors save a stream about 17 ms, once, since a busy mount gets more of them after a quarter of a second anyway.

An earlier run gave each variant a cluster of its own (`tries/run`), on a slower host, and ran out of time. There the first task took 308, 228 and 179 ms before, and 168 to 222 after, beside 542 to 729 on MooseFS: a ratio of 0.31.
On a VM's defaults, neither longer polls nor the spared round trip showed any gain in it.

## `ls -l` of 200,000 files

`ls -l DIR` of coreutils 9.1 makes three calls by path for each file: `statx`, and `getxattr` for a label and for an ACL. Each walks two steps, so a live file costs 15 requests.
These are single runs, but for the pinned one.

| | Requests for a file | Seconds | Over the local disk (the aim is 10) |
|---|--:|--:|--:|
| The local disk | | 3.1 | |
| Under `realmfs pin`, cold | 2 | 22.9, 20.8 | 7 |
| and again | 3 | 29.6 | 10 |
| With `--kernel-cache` | 6 | 58.6 | 19 |
| With leases | 15 | 118 | 38 |
| A VM's defaults | 15, and 6 round trips | 5.9 for 3,000 files | |
| `ls` alone, live | | 3.0 | |

The time is linear: with leases, a file takes 0.7 ms among 5,000 and 0.6 ms among 200,000, which cost only 2,512 calls. The second pinned run is slower since the mount's table holds about 20,000 idle inodes.
On an idle machine the disk needs 8 µs for a file, half of its time here, so the pinned ratio may be flattered.

- The collector takes 27% of the mount's CPU meanwhile, since these caches are full of pointers. `GOGC=50` saved a fifth of the CPU, cost 50 MB, and left the time alone (20.2 against 20.8 s). Not kept.
- ENOTSUP for an absent `security.selinux` should make `ls` stop asking, and spare a third of the requests. But `ls -Z` would then hide labels that are stored, so it was not built.

## Real programs

One round of `scripts/real-programs`' programs for each column, in ms, cold and then warm. The machine was busier during the live columns.

| | Local disk | Pinned, on a VM's defaults | Warm, over the disk (the aim is 1.25) | `--kernel-cache` | Leases | A VM's defaults |
|---|--:|--:|--:|--:|--:|--:|
| Blender | 1,670 | 4,565; 1,811 | 1.08 | 4,403; 2,138 | 6,415; 3,596 | 6,946; 5,740 |
| oiiotool | 1,117 | 2,455; 1,283 | 1.15 | 2,776; 1,170 | 3,117; 1,872 | 3,394; 2,256 |
| Python with numpy | 189 | 767; 386 | 2.04 | 1,083; 539 | 3,020; 2,420 | 4,447; 4,135 |

Two more warm runs of pinned Python took 306 and 339 ms. Of the 130 ms over the disk, about 30 are the start of `realmfs pin`, 40 the confirmed save of 8 MB, and most of the rest 400 requests: opens, and `isatty` for each module.
Python computes between those, so the reader has stopped polling, and an open takes 80 µs to be answered in place of 11.

A cold Blender waits 2.0 s for 1,491 reads from page faults. Fetching whole libraries ahead would hide that and move more bytes in a launch. It was not tried.

## What we left

- **The start of `realmfs pin`** is 23 ms, half of which is the initialisation of the program's packages. None takes over 0.6 ms, so only a second program would help.
- **An idle mount's 43 MiB** include 35 of the program's file, which [all its processes share](mount-costs.md).
