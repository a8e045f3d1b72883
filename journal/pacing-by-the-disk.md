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
Before, a stream of 400 MiB got 290 MB/s, mostly from the allowance for a frame. Small calls are paced as before, so [mounts that share an address](bug-paced-calls-starve.md) still wait.
