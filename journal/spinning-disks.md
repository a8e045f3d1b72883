# Spinning disks

## The problem

All earlier figures came from SSDs. We capped six stores at 150 operations and 150 MiB a second, and ran the main job
through mounts (`scripts/spinning-disks`). The p99 of a save was 0.3 to 0.9 s, and 3 to 4 s while a lost store was refilled.

The disks' counters showed why. A batch takes three operations: its bytes, the file's inode, and a flush. The main job's
35 writes a second on each store therefore take 105 of the 150. The scrub, compaction, the index's checkpoints and repair asked
for much more than the other 45. They were paced in bytes, or by their own times with a short limit on each rest.

## What was changed

The engine averages the time of its syncs. Above 8 ms, and while clients write, the disk counts as *strained*.

| Work | Before | On a strained disk |
|---|---|---|
| The scrub | 4 MiB/s, or 256 small versions. Readers did not count, so beside them it took 60 operations a second. | Two reads a second. It gives way to readers on any disk. |
| Compaction | Rested twice as long as it worked. Near a segment's end its read-ahead failed, and each small blob cost two reads. | Five reads a second, of 256 KiB or more. It waits for more garbage while there is room. |
| Checkpoints | One each second in which a segment died. | One in ten seconds, and more dead segments are kept for reuse. |
| Repair | Eight workers, each resting 100 ms at most. | About 15 MiB/s. |
| The appends of compaction and repair | Each had a sync of its own unless the log happened to be busy. | They wait up to 100 ms to share a client's. |

The first four rows brought the p99 to 386 ms in one run. With the last row and the mended read-ahead it was 112 to 341 ms.
[performance.md](../docs/performance.md#slow-disks) has the table.

## What was not changed

- **Asking the kernel whether the disk spins.** Virtual disks say that they do, however fast they are.
- **Reading ahead for large files.** We expected a seek for each MiB to be the worst of it. But a file's objects are spread over
  all the stores, and a client has eight on their way. One reader got 250 MiB/s, and three got no more, with the disks at
  under half their operations. A neighbour in the log is usually read from another of its three copies, so reading it ahead would mostly be waste.
  Many readers at once will still get only about 65 MB/s from each real disk.
- **Spacing out the syncs.** A stream gets only 100 MiB/s here, in batches of one object. The cap lets single operations pass at an SSD's speed
  until its allowance is spent, so few writes gather. On a real disk they gather during each sync. A fixed pause would improve the figure and nothing else.

The cap is not a disk in other ways too. It charges a sequential operation like a seek, and it stalls in bursts. No real spinning disk has been tried.

## The index on another disk

The index can always be rebuilt from the segments, but a wrong one is dangerous. With an old index, the store marked moved
versions as damaged, and then deleted the segments that held them. With one newer than the data, it claimed copies that it lacked.

Writing a number to the data directory at each checkpoint would pair the two exactly. But it costs operations on the slow disk,
and needs room on a full one in order to free room. So a number is written once at each start. An index or data that were copied within
one run are found by looking: a segment that the index needs is gone, or its last record is not there. Each index lies in a directory named for
its store's salt, so a mistyped flag never makes a store delete another's.

Testing this showed that a rebuild lost patched versions whenever compaction had moved the bytes that they share, since those then
come later in the log. Repair hid that. The replay now keeps such records, and enters them at its end. A version that has no bytes of its
own can still be missed, because nothing keeps its record alive.

## The index's cache

The cache is 1/256 of the machine's memory. It shrinks when no client has come for 30 s, or the scrub would fill it in an idle store.
Our first floor, of 6 MiB, left no cache at all, because Pebble counts its memtables against it.
An idle store with 200,000 versions now has 25 to 31 MiB of memory of its own, where it had 37 to 40. With the program's shared
pages that is still twice the 30 MiB that we want of an idle node.
