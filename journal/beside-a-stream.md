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

## What is not covered

- A file is a stream only after 64 MiB without an `fsync`. Below that it may be a frame, and the largest frames are the slowest saves.
- The first save after a quiet second meets the whole window once.
- A `write` is whole in a snapshot, so a save waits for all of one, up to 32 MiB.
- A save of a few bytes still waits for one of the stream's objects, which may be many times its own time.
