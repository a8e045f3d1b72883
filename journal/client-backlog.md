# A frame beside a stream, and a mount's memory

A create and a close each commit all that came before, so a client that also streams a large file
makes every frame wait for that stream's backlog, twice. `realmfs bench --scenario neighbour
--count 512 --rate 20` showed it. All runs were short, two of each, on a machine with a load of 60
to 70 on 32 cores. With some 30 saves in a phase only the median means much; alone it was 11 to 16 ms.

| | median save beside the stream, ms | the stream, MiB/s |
|---|---|---|
| at first: a window that drains in 25 ms, at least 4 MiB | 151, 233 | 351, 315 |
| and procfs tells where a write() ends | 203, 268 | 347, 360 |
| and the window spares files with nothing under way | 133, 185 | 346, 312 |
| and it drains in 8 ms, at least 3 MiB (chosen) | 50, 54 | 316, 279 |
| the same without procfs | 124, 151 | 387, 389 |

There were two causes, and removing either alone showed little. The window was too wide. And
writes of exactly 1 MiB all look as if they might continue, so a cut waited for up to 32 MiB of
them. The mount now reads the waiting thread's system call, and believes it only if it matches the
request exactly. Where procfs is closed, or a write() is a larger multiple of 1 MiB, the wait remains.

The narrower window cost saturated large frames nothing (372 and 382 MiB/s, against 375 and 382).
It has not been tried on a network with long round trips, where it may limit one stream. Four times
the lone save is still above the goal of three: each commit waits for one round of the stream's syncs.
Streams have since been made to give way: see [save-path.md](save-path.md).

**Memory.** With a cache of 128 MiB, a mount reached 361 and 415 MiB in those runs, because Go lets
garbage grow as large as the live heap. The mount now allows 24 MiB or 15% of it, and reached 226
and 231 MiB, for 2.4 to 2.7 s of CPU against 2.2 to 2.4. Pooling the buffers would need a count of
users across the log, three calls and readers; copies and allocation were under 15% of the profile.
