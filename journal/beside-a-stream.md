# A save beside a stream

A client commits its log in order (P2). So a create, a close or a rename waits until every earlier write is staged, in
every file. A stream keeps a window of unstaged bytes, which is never under 3 MiB. It used to give way by sleeping, for at most
10 ms a MiB. Once the stores took less than about 100 MiB/s, the window was therefore always full, each create held the
kernel's lock on its directory for three objects' time, and saves queued at that lock. Their p99 rose up to 212 times.

## The options

**Stage first, and enter the log afterwards.** P2 orders only writes that have returned, so a write that fills an object
could be staged outside the log. A prototype that took whole objects brought the p99 from over 2 s to 54 ms. We did not build it,
because it cannot work through the mount. The kernel splits a `write` after 255 pages, so no request holds a whole object.
Once the first piece is answered, the `write` may have returned, and nothing tells a continuation from the next `write`. The piece
must then be in the log, and a cut must wait for the rest. With small writes, the log would hold most of the object anyway.

**One write at a time.** While others use the log, a stream's next `write` waits until its last one is staged. A save then waits
for one write at most, but it does so at its create, at its close and at its rename. That adds up to four times a lone save.

**One write at a time, and a rest (chosen).** If somebody waited during the staging, the stream then rests for twice as long as the
staging took. The rest of the save falls into that gap. The rule has no constant that depends on the stores' speed.

Three forms of the rest, in one run each of `neighbour` on a busy machine. Only the medians can be trusted:

| | p50 save in the control, ms | beside the stream | the stream, MiB/s |
|---|--:|--:|--:|
| As it was | 15.5 | 23.7 | 167 |
| Rest only for staging beyond 8 ms | 15.9 | 29.5 | 202 |
| **Rest for twice the staging** | 13.6 | 22.4 | 110 |
| Rest for twice the staging and the commit | 17.7 | 19.3 | 70 |

Our first guess was that fast stores need no rest. Another run of that form gave a p99 of 4 times the lone one.

## What it gained, and what it cost

A quiet machine with 32 cores, through FUSE, three runs of each commit in turn. "Slow stores" is `neighbour` at 15 saves a second,
with the whole loopback behind one queue of 2 Gbit/s. Three copies then leave about 80 MiB/s, and Raft's messages share the queue.

| | Before (`3313ca2`) | After (`9c564e6`) |
|---|---|---|
| Beside a stream of 1,200 MiB: p99 save over that alone | 2.41, 2.80, 1.84 | 1.88, 2.09, 2.89 |
| the stream, MiB/s | 201, 193, 261 | 152, 125, 142 |
| Slow stores, a stream of 400 MiB: p50 save, ms (18 to 21 alone) | 372, 324, 400 | 37, 40, 42 |
| p99 save over that alone | 64, 60, 65 | **15, 8.9, 12** |
| the stream, MiB/s | 62, 62, 62 | 45, 43, 44 |
| A lone stream (`dd` of 1,000 MiB), MB/s | 618, 604, 688 | 684, 655, 686 |
| Main job, 6 s: p99 save, ms | 180, 18.7, 19.8 | 18.4, 20.9, 18.0 |

The target was 3 times, and with slow stores the p99 misses it. The slow saves are those that meet the stream's first 64 MiB,
which were a sixth of this stream. A build in which a file was a stream after 2 MiB gave 1.85, 1.30 and 1.96, on a busy machine.
We kept 64 MiB, since that build would make every large frame rest whenever another save meets it. We did not measure that harm.

In the simulation (`client/stream_test.go`), an established stream made a save 5 to 56 times slower before, at 4 to 300 ms a MiB. It now
makes it at most 3 times slower.

## Three guesses that went

The client used to guess that a new file would have one write, and made that write wait for its commit (`e2ea6e9` removes it).
It guessed that another create was about to come, and held commits back for it (the same commit). And it guessed that another
thread's burst of writes was about to end, and slept until then (`3a65249`). Files a second, in the runs above, with 16 mounts and 256 workers:

| | With the guesses | Without |
|---|---|---|
| A mix: 8 to 128 KiB in writes of 64 KiB; half new, 30% by rename, 20% truncated | 2,410, 2,468, 2,558 | 2,688, 2,641, 2,686 |
| `small-files`: `O_EXCL` and one write of 64 KiB | 4,645, 3,885, 5,277 | 4,155, 4,406, 4,126 |
| `one-directory`, the same | 2,352, 2,474, 2,954 | 2,544, 2,680, 2,593 |

The guesses lose 8% on the mix. By the medians they win 12% on the one shape that they were made for, within their own spread. So they went.

## What is not covered

- A file is a stream only after 64 MiB without an `fsync`. Below that it may be a frame, and the largest frames are the slowest saves.
- The first save after a quiet second meets the whole window once.
- A `write` is whole in a snapshot, so a save waits for all of one, up to 32 MiB.
- A save of a few bytes still waits for one of the stream's objects, which may be many times its own time.
