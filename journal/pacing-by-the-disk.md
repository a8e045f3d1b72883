# Pacing by the disk

**Problem** A byte of file data had [a fixed price](budgets.md#the-price). So beside any saver, a render node's stream got 62 MB/s of each store, however idle that was.

| Option | Why not |
|---|---|
| Cheap bytes while the client has at most 4 MiB at the store | A flood that keeps just that much everywhere fills the disks. And on a full link, an honest stream's requests wait at the stores for their bytes, and would count. |
| No price until a write is slow, then the full one | Each switch lets a flood through in a burst, and bursts make the p99. One slow write would stop an honest stream. |

Neither was built.

**Decision** A store tells its budget how long each write takes at the disk (`internal/wire/transport/price.go`). The price halves with every 32 MiB that take at most 3 ms, down to a 64th. Eight slower writes double it again.
While more than 4 MiB wait for the disk, the full price applies at once, so a flood's first burst stays small. A spinning disk never takes a write in 3 ms, and is paced as before.

In the model of `TestAStreamIsPacedOnlyWhileTheDiskIsBehind`, a disk that keeps up gets all of 10 Gbit/s.

**A wrong guess** At first two slow writes doubled the price. But one queue makes many writes slow, so the model's disk of 500 MiB/s got only 198. It now gets over 300.

**Measured** On a quiet machine with 32 cores and TLS, three runs of `c2cb7c29`:

| | |
|---|---|
| p99 save beside the flood of writes, over that before (target 2) | 1.80, 1.64, 1.72 |
| Beside all floods at once | 1.21, 1.11, 1.23 |
| A render credential's stream of 3 GB beside a saver, stores on tmpfs, MB/s | 167, 654, 652 |
| An administrator's stream with no saver | 433, 807, 826 |

The target of 1,125 MB/s is missed, and an unpaced stream through the mount does not reach it either. In the first run the machine touched that memory for the first time, which probably made its writes count as slow.
Before, a stream of 400 MiB got 290 MB/s, mostly from the allowance for a frame. Small calls are paced as before, so [mounts that share an address](fixed/bug-paced-calls-starve.md) still wait.

## What limits the stream now

`scripts/measure-tls-stream` on the same kind of machine gave a render credential 590 to 790 MB/s beside a saver, and an administrator 650 to 740. So pacing is no longer the limit.
`GOGC=400` and `GOMAXPROCS=8`, in the mount or in all processes, gained nothing in one run each.

A `write` waits for its answer, and the kernel cuts 1 MiB into three requests, one after another. They take about 1.4 ms, and the target allows 0.93.
The kernel's copy takes 0.27 ms, the mount's copy into its log 0.26, and its other work 0.2. The other 0.65 ms are outside the mount: `dd` and the waking of threads. In a trace of half a second, no write waited for the window.
TLS runs on other cores, and takes a third of one. The two copies alone would allow 2 GB/s.

Two changes to that path are in `a4859d04`. Each cluster took two streams of 1,500 MiB, in three runs in turn:

| MB/s | First stream | Second stream |
|---|---|---|
| As it is | 612, 616, 635 | 734, 730, 746 |
| The log keeps the buffer of a full request, and copies nothing | 611, 632, 679 | 817, 810, 840 |
| The reader keeps its turn through large writes, and polls for 0.6 ms | 657, 669, 677 | 922, 769, 849 |
| Both | 721, 762, 685 | 828, 950, 860 |

**The target is still missed, and neither was kept.** The first helps only writes of 508 KiB or more, while renderers write 4 to 30 KB at a time. The second spins on a core that a render needs.
Requests larger than 1 MiB, which Linux 6.13 allows, would save most of the wakings. We did not try them.
