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
