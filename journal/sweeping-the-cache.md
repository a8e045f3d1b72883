# Freeing the data of removed files

## The problem

In a soak of an hour, a mount that read each new frame grew to 3.9 GB, mostly with the data of files that were long gone. Data is cached by version, and the cache grows while the machine has memory to spare.
It gives way to a render, but in the order of last use, so it kept dead frames and dropped older assets.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Drop what has been unused for some minutes | A node reads its assets once for each frame, and a frame can take an hour. |
| Drop a directory's data when its lease is recalled | A recall names no file, and a busy shot has no lease. |
| Ask the stores whether the versions exist | It is the exact question, but needs a new call, and a snapshot of the whole show keeps them all alive. |
| **Ask the shards about the files through which the data was read** | Chosen. `Glance` does that for 256 files at a time, and is no read of a majority. |

## The design

Each piece names the file and the generation through which it was last read. Once a minute, and only while the cache is above its least size, the mount asks about those that have not been read since the last sweep.
It drops the pieces of a file that is gone or has other contents. What was last read in a snapshot stays as long as that snapshot, so a pinned task loses nothing to it.

A file that is still there is asked about again after 2, 4 and up to 64 sweeps. A sweep asks about 4,096 files and 256 snapshots at most, at the priority of background work.
So 10,000 mounts that each keep 20,000 idle files would ask about 52,000 a second in the end, in at least 200 calls. That is reckoned, not measured.

## What it costs

A wrong drop costs a fetch, never an answer. A large file that was patched loses its unchanged objects too, if it has lain unread for a minute. A mount with a fixed `--cache` does not sweep.
