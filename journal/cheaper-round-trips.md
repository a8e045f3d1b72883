# Cheaper round trips

## The problem

On a default mount each system call takes one round trip. Counting `ls -l`, `find`, `git status` and Python's imports showed no call that takes more without need, so what was left is the trip's time.
In a profile of warm tasks on four cores, it took 150 µs and 40% of the mount's time:

| Part of a trip | µs |
|---|--:|
| Waiting for the last of two or three metas | 80 |
| Writing to them | 20 |
| Encoding and decoding | 16 |
| Timers, and letting other requests in | 13 |
| The rest | 20 |

The leader's confirmation costs nothing beyond that, since the client [asks the followers itself](one-round-trip.md). Most of the waiting is a meta's waking: its core, its thread, and a second thread that Go wakes first.

## What was changed

| Change | Why |
|---|---|
| A polled socket is muted by `SO_RCVLOWAT`. | Go's poller watches it too, so each reply woke a thread for nothing, at the meta's expense. A read that does not wait ignores the mark. |
| The caller sends first, and sets its timers afterwards. | They then cost no time. |
| A meta makes no context for a brief call, and looks at its socket without telling Go. | That look woke the runtime's monitor before each answer. |
| A meta polls for 100 µs after a brief call, if the one before came by the same connection. | It spares the waking in a series of reads. With two busy callers it does not poll, and is seldom asleep. Vain polls pause as in [the mount](polling-the-device.md), and it yields its core between looks, which [the first try](one-round-trip.md#what-lost) did not. |
| The short cut is taken after an idle second too. | A lone save always paid two trips for timing the way. The short cut now times itself. |

## What each gained

`SCALE=0.2 scripts/compare DIR texture` on a quiet machine with 32 cores, three runs in turn, in ms. The poll lasted 500 µs there.

| | Before | The first three changes | And the meta's poll |
|---|---|---|---|
| The file again, in 8 KiB reads | 810, 719, 810 | 651, 591, 635 | 398, 379, 340 |
| Tiles again | 190, 207, 210 | 158, 165, 155 | 108, 102, 88 |
| Tiles, cold | 318, 298, 294 | 283, 279, 236 | 218, 223, 217 |
| 1 MiB by rename | 17.6, 15.8, 16.2 | 17.9, 15.0, 14.4 | 16.4, 15.6, 16.1 |

On four cores of a busy machine, the client's two changes alone took a read from 117 to 131 µs to 76 to 84, and a task's reads from 722 to 792 ms to 546 to 700 (five runs).

**A poll of 500 µs spans a task's walks too, and so keeps a core of each meta busy.** On four cores a task then cost the metas 850 ms in place of 150, and took longer. Hence 100 µs.
That pays only where a round trip is shorter still, and only while a meta has one busy caller. A farm gains nothing from it, and pays one atomic swap.

**That was too short for the quiet machine, and was our wrong guess.** With 100 µs the 8 KiB reads took 500, 580 and 585 ms, beside 712, 865 and 720 before. So the aim of half is missed,
though 500 µs had met it. Waking the caller takes long there, so we take it that the next call comes just after the poll has ended. About 250 µs should serve reads and spare most walks, but has not been timed.
The later build also has [several readers](several-readers.md), which we did not time apart.

## Where a task stands

`MOUNTS=2 SCALE=0.2 scripts/compare DIR tasks` on the quiet machine, three rounds, in ms. The earlier build is `dd0bc4e9`. The later one is `1495a9f3`, which had a switch for [loans](lending-attributes.md), and other work of that day.

| | First task | Second and third | Their median over MooseFS's | The aim |
|---|---|---|--:|--:|
| MooseFS | 540, 434, 469 | 373, 357; 339, 343; 388, 367 | | |
| Before | 1,512, 1,374, 1,536 | 1,193, 1,174; 1,162, 1,124; 1,356, 1,215 | 3.3 | |
| Without loans | 1,345, 1,334, 1,253 | 1,031, 1,082; 1,119, 944; 1,114, 1,042 | 2.9 | |
| **A default mount** | 1,079, 969, 943 | 862, 832; 903, 898; 793, 903 | 2.4 | 2.5 |
| **With `--read-leases`** | 886, 873, 889 | 808, 800; 787, 789; 790, 778 | 2.2 | 1.3 |

The default meets its aim narrowly, and only while most of the job's directories have not been listed on that machine.

**What bounds the leases.** Their 1,130 opens each take a trip, [in case the clocks have stopped](fixed/bug-fix2-rm-follows-an-old-name.md). The 520 trips that leases spare gain 90 ms, so those take about 200.
The other 590 ms are 12,360 requests, at 48 µs each, and the aim allows 470 in all. It needs names that the kernel keeps, or a cheaper waking of the caller.

Programs that list what they use gained nothing that we could see. These are from four cores of an overloaded machine, with metas of the earlier build, in ms:

| | MooseFS | Before | Now | Now, with leases |
|---|---|---|---|---|
| `ls -lR` of a source tree | 26, 22, 46 | 178, 191, 254 | 191, 189, 232 | 111, 86, 115 |
| `find` in 1,358 entries | 104, 98, 97 | 413, 508, 367 | 434, 388, 486 | 205, 195, 217 |
| `git status` | 88, 112, 89 | 277, 244, 309 | 298, 231, 356 | 209, 181, 183 |
| Python's imports | 613, 469, 541 | 950, 981, 895 | 846, 906, 955 | 761, 831, 793 |
| `rm -r` of 141 entries | 28, 34, 39 | 275, 341, 374 | 329, 359, 563 | 345, 623, 504 |

The first four take one trip for each system call, where MooseFS answers from what is up to a second old. `rm -r` also waits for one durable commit for each entry.
It was slower in all three turns. That may be noise, and should be timed on a quiet machine.

## Not built

- Generated codecs for the renewal's messages take 2,500 lines, and would be a second decoder for what any client sends. By the profile they could gain a tenth of a trip.
- Answering lookups past go-fuse would spare 1 KB of garbage for each, and about 3% of a task.
