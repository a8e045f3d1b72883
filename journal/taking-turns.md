# Saves take turns

**Problem** In the scenario `burst`, the p99 save was several times MooseFS's. Time stamps in the mounts and stores showed no stall of a disk, but a queue in each mount's log.
Real programs write a frame in dozens of calls, so saves that overlap interleave their writes. Each create, rename or close then cut the other frames in two, which took a marker, a second staging and a second commit.
One data commit in four crossed shards, which takes four to six times as long. Such commits go one at a time (P2). So the more saves overlapped, the more each cost.

**Options** The log cannot reorder writes that have returned. It can delay those that have not.

| Option | Why not |
|---|---|
| Cheaper cuts | The extra stagings and commits would remain. |
| Only writes take turns, as [once before](slowest-saves.md) | Creates and renames still cut the frame that is being written. |
| Sleep until the other burst is likely to be over | We [took that out](beside-a-stream.md#three-guesses-that-went). A turn ends at the close itself, so nobody sleeps on after it. |

**Decision** A file that the kernel writes from empty has the turn (`client/internal/writelog/turn.go`). Other files' first writes wait, and operations join the cut that its close makes.
A turn ends after 2 ms without a write, after 15 ms or after 2 MiB. It also ends when an older file is written, or when its own thread writes another. A file gets one turn, so a wrong guess costs others one such wait.

`burst --rate 36 --reads 10 --duration 8s` on six cores of a noisy machine, which the burst overloads. The counts include the setup and the publishes:

| | Stagings | Markers | Commits across shards | p99 save, ms |
|---|--:|--:|--:|--:|
| No turns | 1,134 | 398 | 194 | 528 |
| A turn ends after 1 ms of silence | 1,012, 942, 924 | 294, 237, 224 | 149, 139, 125 | 455, 219, 142 |
| After 5 ms | 794 | 124 | 101 | 191 |

At 45 saves a second, turns that end after 1 ms gained nothing. The writers themselves then wait longer than that for a core.

On a quiet machine with 32 cores, `burst --duration 8s`, three runs each in turn:

| | p99 save, ms | Stagings | Markers | Commits across shards | The stores' CPU, s |
|---|---|--:|--:|--:|--:|
| `c4729c40` | 70, 76, 117 | 1,696 | 540 | 207 | 4.6 |
| `c2cb7c29` without turns | 51, 58, 42 | 1,544 | 416 | 158 | 3.3 |
| `c2cb7c29` | 53, 43, 50 | 1,127 | 14 | 63 | 2.7 |
| and four processors in each mount | 46, 53, 52 | 1,134 | 21 | 67 | 2.9 |

In those runs, turns saved work but left the p99 as it was. No store's sync took over 4 ms. What is left is a queue at the kernel's lock of the busiest directory.
A create or a rename holds that while it waits for another frame's writes (2.1 ms), its staging (1.9) and its commit (1.4), and then for its own commit. Their p99 is 20 ms each.

We repeated that at `24352abf`, whose commits are cheaper and whose reader [yields while it polls](polling-the-device.md). Turns then gained a third:

| | p99 save, ms |
|---|---|
| No turns | 70, 55, 61 |
| Only writes take turns, and operations cut at once | 58, 54, 44 |
| **Turns** | 39, 38, 38 |
| Turns, and under contention a first write waits up to 5 ms for queued operations | 42, 38, 39 |

The last was meant to let the creates behind a directory's lock go first. It gained nothing, and was not kept.

## On a slow machine

A run on an overloaded host showed a cliff. When commits took 3 to 8 ms in place of 1.5, the mean save in `burst` rose from 18 ms to between 70 and 230.
Frames outlasted their turns, so writes interleaved. Commits across shards rose from 25 to as many as 400, and made everything slower still.

We overloaded five cores of a noisy machine in the same way, with two mounts and `burst --burst 1 --duration 3s --reads 50`. The variants took turns. All serve waiters in order (`f103fd3c`):
before, they raced for a free turn, and one had waited 38 ms. We did not time that change alone, and a queue model gives it no gain at the p99.

| | 90 saves a second: p97, ms | 160 a second: p97 | Commits across shards | Markers |
|---|---|---|---|---|
| Turns of 15 ms, and 2 ms of silence | 45, 44, 36 | 122, 725, 103 | 33, 177, 39 | 66, 445, 62 |
| Calls share one cut while a piece of a frame is queued (`739f149e`) | 65, 48, 121 | 152, 414, 386 | 39, 86, 114 | 67, 160, 208 |
| That, and operations cut a frame after 4 ms of a 30 ms turn (`8e7e41ad`) | 46, 54, 154 | 468, 532, 205 | 76, 117, 83 | 254, 375, 312 |
| The shared cut, and turns of 40 ms with 5 ms of silence | 39, 37, 34 | 88, 369, 98 | 11, 33, 25 | 6, 46, 10 |

**Two wrong guesses.** The model had promised 8% for cutting a slow frame, but each cut takes a marker and a second staging. The shared cut had looked like a threefold gain in a first pair of runs,
in which the machine happened to be faster. Both were taken out.

**Decision** A turn's limits grow with the time of a commit, from 0.75 ms on, by a factor of up to four. Another file's cut no longer ends a turn.
Fixed limits of 40 ms would make saves on a fast cluster wait behind every slow writer. That is the cost where commits are slow: a create can now wait 60 ms for a frame that is written steadily, where it waited 15.

| 130 saves a second, four runs in turn | p97, ms | Commits across shards | Markers |
|---|---|---|---|
| Fixed limits | 221, 49, 43, 183 | 69, 16, 19, 33 | 125, 14, 6, 62 |
| **Limits that grow** (`e0903a31`) | 246, 46, 40, 92 | 14, 12, 18, 9 | 7, 2, 1, 0 |

The counts show that the cliff is gone. The times are too noisy to give the gain.
