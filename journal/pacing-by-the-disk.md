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
