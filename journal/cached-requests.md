# Answering from the cache

## The problem

The kernel keeps no name of the live tree, so every step of every path is a request to the mount. We traced a render task
that looks for 60 libraries along a search path of 30 directories and reads 200 textures nine names deep. It makes about 9,000
requests. Nine in ten are lookups, and the rest are an open, a flush and a release for each file. On a second run the mount's
cache answers them all, so the cost of one such answer decides how long the task takes.

Each request used to wake another goroutine to read the device, and made a context and a timer. Each lookup also ran
`fmt.Sscanf` on its name, to see whether it was a claim of a group.

## The design

The goroutine that reads a request also answers it, and stays the reader. It hands the device to another goroutine only when the
request has to wait. That holds for lookups, attributes, links, opens, flushes, listings, reads of up to 32 KiB and writes of
up to 256 KiB. Other requests nearly always wait or copy much, so they hand over first, and large reads still run side by side.

A request must never wait while it is the reader. There are three ways to wait, and each hands over:

| The request waits for | Where it hands over |
|---|---|
| A server, or another call in the client | The first call of `Done` on its context. The timer that watches for a killed caller starts there too. |
| The kernel, in a notification | `Device.notify` |
| A mutex whose holder may be in a notification | `fileSystem.acquire` |

So code in the client that waits on behalf of a call must wait with that call's context.

## Measurements

Four builds served one cluster side by side, and took turns for each operation, so that all met the same noise. The machine was
overloaded: trust the ratios. Each cell has the median time, and then the mount's mean CPU time.

| | Before | Answered by the reader, which spins after a write (`e5d68ca`) | **Without spinning** | Without spinning, in a blocking `read` |
|---|---|---|---|---|
| A second task, ms | 389; 271 | 203; 127 | 204; 125 | 175; 105 |
| `stat`, six names deep, µs | 253; 186 | 108; 61 | 88; 56 | 88; 62 |
| A cached 4 KiB read through `O_RDWR`, µs | 42; 31 | 16; 11 | 17; 10 | 16; 12 |
| Saving 100 KiB in two writes, ms | 11.2; 9.4 | 10.1; 4.4 | 10.8; 4.2 | 11.4; 6.0 |
| 1 MiB in writes of 4 KiB | 22.7; 17.8 | 24.5; 12.2 | 22.8; 10.5 | 22.5; 12.9 |
| 4 MiB in writes of 8 KiB | 36.7; 31.6 | 36.2; 24.9 | 35.3; 22.3 | 37.4; 25.5 |
| 4 MiB in writes of 64 KiB | 26.9; 22.5 | 26.3; 17.7 | 25.8; 16.9 | 27.0; 19.1 |
| 24 MiB in writes of 1 MiB | 78; 91 | 80; 89 | 84; 84 | 82; 99 |

The first column is an older commit, so other changes share in its rows for saves.

**The spinning reader is gone.** It won nothing on this mix, and cost 4 to 16% more CPU for a save. Runs that were not paired had
shown it a fifth faster for writes of 4 KiB, so we nearly kept it.

**The reader still waits in Go's poller.** A blocking `read` takes two system calls for a request instead of five, and saved a sixth
of the task's CPU. But the blocked thread holds one of the mount's two processors, and every kind of save cost 13 to 44% more CPU.

### On a quiet machine

The gain is smaller there. These are medians of three runs on 32 cores, of `e5d68ca` and its parent, with time and the mount's CPU as above.

| | `f52451c` | `e5d68ca` | the same without spinning |
|---|---|---|---|
| A second task on 24 mounts that share 4 cores, ms | 2,455; 319 | 1,667; 195 | 1,748; 209 |
| A second task alone, ms | 332; 300 | 374; 240 | 381; 242 |
| `stat`, six names deep, µs | 195; 174 | 176; 97 | 245; 127 |
| Eight threads, a `stat` each, µs | 1,190; 220 | 865; 132 | 860; 132 |
| A cached 4 KiB read through `O_RDWR`, µs | 32; 28 | 43; 22 | 35; 18 |
| Saving 1 MiB in writes of 4 KiB, ms | 16.1; 12.2 | 13.3; 9.8 | 11.9; 7.5 |

A task that runs alone takes less CPU but no less time. We think that it waits for idle cores to wake. The last two columns run the same code for reads, so their
differences show the noise. With 125 mounts on 4 cores of the overloaded machine, a second task took 11.8 and 14.5 s, which misses the target of 10.

## What we left

- **The rest of the profile is flat.** About half of the mount's time is in system calls and Go's scheduler, and a fifth is the lookup
  itself. A request still allocates its context, and go-fuse allocates twice more.
- **A read-only descriptor needs its flush.** Closing any descriptor of a file ends the process's `fcntl` locks on it, and the flush is
  the only word of that close. At the open nobody knows whether the process will lock the file. Files in snapshots already go without.
- **There is no request for attributes at the end of a file** while the kernel's attributes are valid, and the lookup before an open
  renews them. The trace had 28 such requests in 9,000.
- **`READDIRPLUS` stays.** A mount must choose it for all directories or none, and snapshots gain from it. A live directory of 200
  names takes at most four requests either way.
- **A release hands over.** The kernel may drop all of a file's pages inside the answer.
- **One mount answers cached requests on one core at a time.** Eight threads that call `stat` got 9,300 answers a second, against 6,500 before.
  Several readers would meet at the client's one mutex.
- **Reads through `O_RDWR` still pass the kernel's cache by.** FUSE has one flag for a handle's reads and writes together, and
  [a cached write has no recognisable end](mappings.md#cached-or-direct). Such a read now takes less CPU, but still 15 to 35 times as long as one through `O_RDONLY`.
