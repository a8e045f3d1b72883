# A cache on a node's disk

## The problem

A node's textures outgrow its memory, so every task fetched them again. Versions never change, so a cache of them needs no
invalidation. What it needs is to be harmless: when it is damaged, when its disk is full or hangs, and when two mounts share it.

## The options

| | Why not |
|---|---|
| Pebble, which we have already | Only one process can open it. It rewrites values as it compacts, and it has no eviction. |
| Pebble's `sharedcache` | Its index is only in memory, so it does not outlast a restart. |
| `fastcache`, `bigcache` | They keep the data in memory. |
| Badger | Only one process can write. It bounds age and not size, and its garbage is collected separately. |
| Large segment files in a ring, with an index | This is the best for tiny files. But the index is either in memory, or a second database that can be damaged. |
| **One file for each version, and no index** | A tiny file costs a block and an inode. |

Only the last was built. The local file system is the index, and it already allows several processes.

## The decisions

**Keys.** A file's name is a hash of the cluster's id, the era, the version and the range. Two new clusters give their first
versions the same names, so the id is needed. The era should not be, since no era uses a name again. It is there because a cache can
outlast anything, and a forced recovery is rare enough to pay for a refill.

**Nothing is synced.** Each 64 KiB block has a checksum that also covers the file's name and length. After a power cut a file is either right or a miss.
A random read checks only its own block.

**Eviction samples.** Files are hashed into 256 directories. When the cache is full, the next directory is listed, and its oldest sixteenth goes.
A terabyte of 1 MiB objects has 4,096 files in each directory, and each eviction frees 256 MiB. Giving each directory a fixed 256th of the size would have needed no
shared count. But a directory's load varies by chance, so a 20 GiB set would have lost data in a cache of 25 GiB.

**The count is a file.** It has one number for each directory, and is changed under a lock that all mounts share. So a new mount can fill
at once, and two mounts keep to one size. Each start counts again in the background, because a power cut may have lost an update.
Giving the directory to the first mount alone would have been simpler, but a remount often starts before the old process has gone.

**Filling gives way.** A read hands its buffer to a queue of 128 MiB, and does not wait. If the queue is full, only the name is kept, and
the data is fetched again in the background when the disk has caught up. The alternative was to slow the first read to the disk's speed.

**The checksum is no defence against other users.** The directory's permissions are. The cache makes its own subdirectory, so that it never changes the
mode of a directory that it was given, and never evicts a file that is not its own.

## The figures

Through a real mount, with TLS and 12 stores, all on one disk of a 32-core machine whose load average was 45 to 120. The bytes are exact, and the times are rough.

| 20 GiB, in a cache of 21 GiB | Over the network | Time | The mount's memory afterwards |
|---|---|---|---|
| The first read, with the cache's writes held up for 2 s on purpose | 20.7 GiB | 71 s | 166 MiB |
| The second, after a remount | 0 | 53 s | 166 MiB |

| 2 GiB, seven alternating runs: median and range | Time to read, s | Median save of 1 MiB on that mount meanwhile, ms | The mount's CPU, s |
|---|---|---|---|
| No cache | 3.5 (2.2 to 5.3) | 19 (14 to 26) | 5.9 |
| Filling the cache | 3.7 (2.5 to 8.1) | 21 (15 to 34) | 11.2 |

So filling costs about 2.7 s of CPU for each GiB. No read waits for it, but on a node without an idle core it competes with
reads and saves. Three earlier pairs of runs, under a rising load, were 17 to 43% slower when filling. A quiet machine has not been measured.

## What went wrong

- We guessed that 128 MiB would cover any stall of a fast disk, and simply left out what did not fit. On a busy machine, two fills
  of 2 GiB in eleven left out 55 and 70 MiB, which a second read would have fetched. Hence the second fetch.
- At first a file was written under its final name. A second mount could then read it half written, and remove it as damaged. It now gets its name last.
