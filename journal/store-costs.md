# What a write costs a store

Unless it says otherwise, a figure is from a quiet virtual machine with 32 cores, with 6 stores and
4 mounts on one disk (ext4 without a journal). Each cell has three alternating runs, in order.

## The problem

A 64 KiB file cost the three stores 1.7 ms of CPU, and the aim was 0.5. `fio` needs about 75 µs and
two or three context switches for such a write and its sync. A store took about 17 switches. We
guessed at the index and the copy into an aligned buffer; they are about 12% and 4%. A profile of
context switches put most of the rest on Go's scheduler and on waits for the disk, and reads
spent much of their time faulting in fresh buffers and collecting them.

## What we tried

| | before (9bdb0e3) | pooled reads, whole segments | and raw calls (9962c3c) |
|---|---|---|---|
| stores' CPU for a 64 KiB file, ms | 1.69, 1.69, 1.69 | 1.66, 1.73, 1.68 | 1.32, 1.28, 1.19 |
| 64 KiB files a second | 1652, 1630, 1596 | 1663, 1596, 1679 | 1459, 1561, 1698 |
| main job at 140 saves a second, 7 s: stores' CPU, s | 13.3, 9.6, 9.5 | 7.4, 7.3, 7.2 | 7.7, 7.4, 7.3 |
| p99 save there, ms | 63.6, 32.2, 33.4 | 28.0, 25.8, 29.3 | 32.0, 29.9, 28.3 |

- **Pooled read buffers.** A store's heap is a few MiB, so every few reads started a collection.
- **Whole segments.** Once a store has filled a segment it allocates the next in one piece. A sync
  waited for the disk three times where fio's waits twice; we take the third for the block that
  lists a fragmented file's extents. This was not measured apart from the pooling.
- **Raw calls.** Writing and syncing without telling the scheduler saves a quarter on small files,
  nothing on 1 MiB writes, and makes nothing faster. So it is kept only for batches up to 512 KiB, and
  only while the disk answers within 5 ms. The price is that a collection waits for the call, and the
  process for the collection: a disk that hangs all at once can make its store look paused.
  They have [since gone](server-cpu.md).

We did not reach 0.5 ms. The profile is flat now, and mostly the kernel putting threads to sleep and
waking them. At 1,600 files a second a store's batches hold little more than one write. Holding a
batch back for company would lower the cost and raise the latency, so we left it.

## Large frames

Six runs of 1.5 s gave 632 to 817 MiB/s. Six `dd` at once (4 MiB, direct, synced) got 1,590 to
2,108 MiB/s right after each, so that is 111 to 127% of a third, at 3.4 to 4.4 s of the stores' CPU
for a GiB. Where six stores share a disk, a second batch in flight has nothing to gain. One store on
a fast disk of its own was not measured.

## Memory

The engine alone, with 40 MiB of caches, writing tiny versions, on a busy machine:

| largest size, MiB, after | 1 million | 2 million | 3 million |
|---|--:|--:|--:|
| glibc's default, two runs | 100, 125 | 116, 153 | 125, 158 |
| one malloc arena, two runs | 64, 65 | 67, 67 | 69 (and 74 after 4) |

Go's share stayed near 25 MiB. The rest was Pebble's freed blocks, spread over an arena for each
thread. `internal/process/tuning/malloc.go` sets the limit.

## Disk use

Spares used to be up to eight segments, and now cover two seconds of writing. We cannot show a gain:
after 7 s of the main job the stores took 3,801 to 3,867 MiB, against 3,712 to 3,731 before, since
whole segments are allocated ahead. One run of 30 s, on a busy machine, ended with 1,646 MiB stored in
3,816, and 3.42 bytes written for each byte saved; ten idle seconds later the data directories took
1,406 MiB. While clients write, a segment is left alone until half of it is garbage, so expect up to
twice the live data, and a few segments more for each store.

## Pacing repair by bytes did not help

Commit 18467bc spaced copies evenly, at 48 MiB a second, while clients write. In `store-killed`
(phases of 4 s) the p99 during repair was 1.39, 1.45 and 0.99 times that before the kill. Without it,
it was 0.33 (the first phase was disturbed), 1.22 and 1.23. It was removed. A repair that lasts
minutes was not measured.

## Not tried

Serving new data from memory: each replica would keep what one in three is asked for.
Asynchronous I/O, which would move the waits to kernel threads, and out of our accounts.
