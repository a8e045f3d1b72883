# The store's disk engine

## The problem

A save waits for two stores to make its bytes durable, so the tail of one append and sync is the
floor under p99. Overwrites and clones must copy nothing, and freed space must go back to the disk.

## How to write

All four ways append batches to a preallocated segment, with one `fdatasync` for each batch.
`BenchmarkWrite` drops as much as it writes. These are for one writer, on ext4 without a journal,
in three alternating runs on a machine that was busy with other work and grew busier. Each cell is
the range over the runs, in µs.

| | 64 KiB p50 | 64 KiB p99 | 1 MiB p50 | 1 MiB p99 | CPU for 1 MiB |
|---|---|---|---|---|---|
| page cache, new files | 319-510 | 584-1,111 | 1,224-2,569 | 8,118-12,723 | 912-2,199 |
| page cache, dead segments reused | 315-850 | 636-2,098 | 1,134-1,835 | 3,807-7,501 | 848-1,960 |
| direct, new files | 300-744 | 649-1,791 | 850-1,315 | 8,815-11,022 | 323-469 |
| **direct, dead segments reused** | 221-601 | 414-1,562 | 925-1,362 | 2,047-6,120 | 365-448 |

One run on journalled ext4, on a loop device, gave a 64 KiB p50 of 1,325 (page cache), 933 (direct)
and 754 (direct, reused). There the page cache had the best p99 at 1 MiB: 2,699 against 4,170.

- Direct I/O takes about a third of the CPU for large writes, though it costs a copy into an aligned
  buffer. With 16 writers it moved 1,140 MB/s against 640.
- Reuse halves the p99 of large writes. We take it that this is because it spares the file system
  from allocating and discarding blocks; we did not trace it. A store that only grows has nothing
  to reuse, and gets the third row.
- The price: the first read of a new frame comes from the disk, and each batch is padded to 4 KiB.

Batches start on a page so that a torn write cannot hurt an earlier batch. A record's checksum
covers its place and a random salt, so neither what is left in a reused segment nor file data that
imitates a record can pass for one.

There is no writer goroutine. The caller at the front of the queue writes for those behind it.

## The index has no log of its own

The segments already say what was written, so pebble runs without its write-ahead log, and a flush
is a checkpoint. Drops are not logged at all. A crash can bring back a released version, but a store
has everything that it holds judged at each start anyway, since its disk may be an old copy.

A damaged index is [rebuilt from the segments](fixed/bug-store-index-rebuild-discards-sound-bytes.md). Compaction copies a
version's description along with the bytes that it brought, and every version brings at least one.

## What is counted

Users are counted for each 64 KiB block of a blob, the unit of the client's checksums. Counting whole
blobs would keep a MiB alive for one byte; an entry for each block would make the index 16 times as
large. A version with over 128 extents, or that keeps more than twice its length alive, is written
out whole. A blob is named by where it was first written, so compaction changes one entry however
many clones use it.

A damaged version is marked and kept until it is replaced. Its other blocks still serve reads.

## A full disk

A store says that it is full while it has a margin left for writes under way, and refuses writes
while it has a reserve left for compaction. If something else fills the disk, freeing space still takes
space, so the store gives up a ballast file. A fixed 1 MiB was enough to write the index, but not to
compact: with every other file deleted, nothing came back. The ballast now grows with the store, to a
little over one segment. If it is taken too, the store waits and says so.

The margin is only free space, so another program can take it, and writes that clients have accepted
then find no room. For those there is a second file, the slack, of up to 64 MiB. It is apart from the
ballast, or they would use up the room that deleting needs. A store with under 16 MiB of data has none.

## Not tried

Several batches in flight at once, which a fast NVMe disk may want. Writing zeros ahead of a growing
log, which would give it the latency of reuse for twice the writing.
