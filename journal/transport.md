# The transport: gRPC first, then plain frames

**The problem.** A save is about five calls one after another (create, its Raft round, the
write to the stores, the commit, its Raft round), so what one call costs is paid five times.
Earlier measurements of bare libraries put tuned gRPC close to plain frames on bulk data and
three times slower on small calls. gRPC brings cancellation, limits and back-pressure for
nothing, so we began with it, behind `wire.Network`, and meant to replace it only if a whole
save gained.

**What we built.**

1. gRPC with a codec that only frames bytes, 16 MiB windows and our own buffer pool.
2. Frames over TCP. The caller writes from its own memory, on its own goroutine.

One call on loopback, both ends in one process, on a busy 32-core machine
(`go test -bench Call ./internal/wire/transport`; gRPC was run twice, frames once):

| | 64 B | 64 KiB | 1 MiB | allocations |
|---|---|---|---|---|
| gRPC | 114, 137 µs | 197, 251 µs | 746, 1,266 µs | 145 |
| frames | 46 µs | 93 µs | 482 µs | 22 |

Whole clusters through FUSE, alternating, three runs each of 5 s (main job) and 3 s (small
files). The machine was overloaded by other work (load average 50 to 100), so trust the CPU
and the memory more than the times:

| | gRPC | frames |
|---|---|---|
| Main job, p50 save, ms | 17, 28, 39 | 15, 135, 19 |
| Main job, p99 save, ms | 54, 111, 142 | 33, 2,290, 55 |
| Main job, server CPU, s | 22.4, 16.6, 15.8 | 15.6, 14.4, 12.6 |
| 64 KiB files a second | 665, 323, 437 | 610, 874, 660 |
| Server CPU per 64 KiB file, ms | 8.7, 9.1, 8.4 | 7.3, 6.2, 5.1 |
| Largest meta, store, mount in the main job, MiB | 58, 70, 435 | 38, 53, 357 |
| The program, MB | 43 | 33 |

We did not find the cause of the 2,290 ms run. To see whether it was the transport, we ran four
more pairs of the main job in a network namespace of their own, at a load average of 80 to 93.
TCP had no timeout in any of them, and this time the one long stall fell to gRPC:

| | gRPC | frames |
|---|---|---|
| p50 save, ms | 23, 27, 31, 29 | 14, 26, 15, 21 |
| p99 save, ms | 606, 189, 160, 106 | 39, 128, 40, 96 |
| Server CPU a save, ms | 56, 50, 49, 47 | 39, 34, 39, 36 |

**Why frames.** Less CPU in every pair of runs, less memory, and a large dependency gone. It is
about 670 lines against 450, because we had already had to work around gRPC twice:

- It may go on reading a request's bytes after a cancelled call has returned, so every write
  to a store was copied first. Frames copy only the unsent rest of a call that is cancelled
  half-way.
- After a refused connection it fails all calls until its backoff ends, so a node that was
  back stayed unreachable. We had to throw its connections away ourselves.

**Wrong guess.** That what gRPC gives for nothing would be costly to write. Cancellation is one
more kind of frame, and the kernel finds dead connections (keep-alive and `TCP_USER_TIMEOUT`).

**What we gave up.** Deadlines do not travel: a handler ends when the cancel frame comes or the
connection dies. Nothing pings a paused peer, so each caller needs its own time limit, as it
did already for the simulated network. Small frames of different callers are not batched into
one system call. There is no TLS yet.

**Overload is refused, not queued.** A store's handler may call another store for a base
version. If both queued their calls when full, each could wait for the other for good.
