# Stores with 300,000 segments

## The problem

Every run had used nearly empty stores. The upkeep and each report visited all segments under the lock that a write needs, and 20 TB is 300,000 segments.
A write should cost the same at any size, so the aim was an empty store's latency.

`BenchmarkWriteToALargeStore` makes 4,000 synced writes of 64 KiB, each from its own goroutine, beside made-up segments that are 80 to 100% live.
They have no files and no index entries, so it shows the bookkeeping, and nothing of a large index or of compaction. The p99 in ms, from three alternating runs on a quiet machine:

| | Empty | 300,000 segments | Ratio |
|---|---|---|---|
| Visiting all | 0.72, 0.76, 0.79 | 54, 41, 35 | 74, 54, 44 |
| Sums and rankings (`catalog.go`) | 0.65, 0.74, 0.71 | 0.75, 0.73, 0.66 | 1.16, 0.99, 0.94 |

The options that lost were reasoned about, and not built.

| Option | |
|---|---|
| A set of the segments that have garbage | The first idea. After random deletions that is all of them. |
| Visit all, and release the lock now and then | It still takes a tenth of a core, and a turn follows each compaction. |
| **A B-tree by failures and live share** | The victim is nearly always the first entry. A turn looks at 256 at most. The active segment is in no tree, so a write pays for none. |

## The start

A start asked the disk for each segment's size. The index now has the sizes, under a new key, since a longer value would make an earlier release rebuild it.
The newest 1,024 are still measured, and all are if any is missing. The price is that an old segment which has been cut short is found by a read or the scrub, like other rot, and not at the start.

## The margin

The margin backs the sessions' allowances, and stopped at 1 GiB. Among 1,000 stores and 20,000 sessions that gave each 2 MiB, so every frame had to reserve room. At 1% of 20 TB it is 400 MB, by arithmetic.

## The scrub

It went by name, with a seek for each version, and would have taken 55 days on a busy disk of 20 TB. It now reads blobs in the order of the disk: 1,024 small versions take 4 reads of 1 MiB.
A read is as large as four a second need to end the pass in 12 days, up to 4 MiB, and a rest is cut short when the pass is behind. This was tried only against a model of a spinning disk.

The index does not lead from a blob to its users. Such a list would cost every write, so an unsound blob that is shared costs a scan of its group's versions instead.
The scrubber only names suspects, and `Verify` marks them as before. So it need not keep segments from being reused under it.

## Deleting on nearly full stores

A busy store compacted only segments that were half garbage, until it was full. Files that die at random leave none such, so it always became full, and saves then waited.
It now compacts all that has 5% of garbage once less than one more margin is left. In `TestAStoreThatDeletesAsFastAsItWritesNeverBecomesFull` it was full after 87 writes, and is not in 400.

That alone missed the aim of 1.2 times the p99 by far. These are single runs of `scripts/measure-full-stores` on a busy machine, with three stores that are 90% full.

| Stores, and saves of 1 MiB | p50 and p99 when empty, in ms | At 90% | Bytes written for each saved |
|---|---|---|---|
| Before: 2 GiB, 20 a second | 37, 85 | 4,409, 13,309 | 7.7 |
| Before: 1 GiB, 5 a second | 17, 28 | 26, 1,722 | 9.6 |
| After: 1 GiB, 5 a second | 17, 28 | 26, 823 | 9.1 |

The last tenth of such a store takes only 9 or 17 s of saves, and a deleted file needs several seconds to become garbage, so larger stores stall less: see below.
The copying stays at any size: a segment that is nine tenths alive costs nine bytes for each that it frees.

## Holes

A nearly full store now punches holes where records have died, and copies only if that would free less than half of a segment's garbage.
These are from `scripts/measure-full-stores` on a quiet machine. The last two rows ran alternately, and each p99 rests on three saves.

| Stores, and saves of 1 MiB | p99 when empty, in ms | At 90% | Ratio | Bytes written for each saved |
|---|---|---|---|---|
| Copying: 6 GiB, 10 a second for 25 s | 26, 27, 17 | 36, 55, 28 | 1.38, 2.04, 1.64 | 11.7, 8.9, 10.8 |
| Copying (7d0d5490): 4 GiB, 20 a second for 15 s | 27, 20, 25 | 20, 21, 25 | 0.76, 1.06, 0.98 | 8.1, 6.9, 6.8 |
| **Holes** (88091d6f): the same | 32, 19, 24 | 28, 20, 21 | 0.87, 1.02, 0.88 | 1.2, 1.2, 1.2 |

So the gain is in the bytes written, which fall to a sixth. The p99s do not differ, because that disk has bandwidth to spare. We had blamed the earlier stalls on the copying, but they needed tiny stores and a busy machine.

- A hole is at least 256 KiB, so stores of small files still copy. New segments are laid into those holes, in pieces of about a MiB. What that costs a spinning disk was not measured.
- A file is copied after all once half of its length is dead. Otherwise files would shrink and multiply.
- A gap stays if the record after it starts within a page, since a rebuild finds that record only by way of the one before it.
- A segment with holes is never reused, because a write into it could run out of room.

A second reader found three faults, each with a test. An index that had fallen back to an older state lost a patch, whose replay needed a punched base, so the index and a file now count the punches.
Sizes from `st_blocks` hid the garbage on a file system that compresses. And a record that a damaged index had forgotten was destroyed, so the live records must now add up to the segment's footprint.
The simulated disk has no holes, so only the engine's tests and `realmfs torture` reach this code, on ext4 and tmpfs.

## Many files

One run of `scripts/measure-many-files` on a quiet machine. From 1 to 30 million files, the p99 save went from 21, 26 and 36 ms to 21, 19 and 20, and the p99 cold lookup from 2.9 to 6.5 ms.
So lookups miss the aim of 1.5 times. The run was out of time before 100 million.

## A second reading of the archive's format

ced2b657 changed the archived log to Pebble's columnar format with no test. `TestEarlierFilesAreReadAlongWithNewOnes` now reads a file of each format.
A second reader (a model) approved both. It read back 20,000 entries of up to 20 MiB, and none of 12,400 flipped bits gave a wrong entry or a crash.
