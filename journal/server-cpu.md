# The servers' CPU for a file and for a GiB

**The problem.** A 64 KiB file cost the metas and stores 2.1 ms, against a target of 1.15, and a GiB of large
frames 3.6 s against 2.7. Unless it says otherwise, a figure is from a quiet virtual machine with 32 cores (AMD EPYC),
with 16 mounts and 256 workers. Profiles are `perf`'s, so they include the kernel.

## What one file takes

Counted at about 2,400 files a second, on 7 busy cores, at `d0398d6`, with probes that were not kept. Each figure is the
sum over three replicas. Batches grow with the load, so messages and syncs vary.

| Metas | | Stores | |
|---|--:|---|--:|
| commits; word of the close; reads | 1.4; 1.0; 0.4 | writes | 3 |
| Raft batches, and the appends and acknowledgements in them | 4.4; 11 | | |
| syncs | 0.45 | syncs | 1.1 |
| keys set or deleted; searches of Pebble | 59; 6 | | |
| allocations | 1,120 | allocations | 170 |
| before, on 32 cores: context switches; reads and writes | 10; 14 | the same | 11; 13 |

The word of a close is no command of its own, and no batch is sent only to say that more is committed. Applying commands was
31% of the metas. The scheduler was 16% of them and 26% of the stores.

## Fewer processors

One run each, of 3 s. CPU is in ms for a file.

| Processors for a meta, a store | 32, 32 | 4, 4 | 3, 2 | 2, 2 | 3, 1 | 1, 1 |
|---|--:|--:|--:|--:|--:|--:|
| Before: metas | 1.32, 1.26 | 1.06 | | 0.89 | 1.01 | |
| stores | 0.97, 0.93 | 0.83 | | 0.75 | 0.61 | |
| files a second | 4,003, 4,094 | 4,258 | | 4,115 | 4,206 | |
| At `39ff6f6`, on another machine: metas | | 0.96, 0.91 | 0.82 | 0.81 | | 0.72 |
| stores | | 0.86, 0.80 | 0.75 (not raw) | 0.69 | | 0.82 (not raw) |
| files a second | | 5,554, 5,158 | 5,402 | 5,032 | | 3,730 |

That is more than the scheduler's own share. We take the rest for cold caches, and did not prove it. So a server now
has twice the processors that it keeps busy (`internal/process/tuning/processors.go`): at least 3 for a meta and 2 for a store,
which leaves one beside a flush. It adds them within 250 ms, doubling at most, and gives them up after 5 s.

The main job's p99 did not notice. On 8 cores it was 11.8, 10.7 and 10.7 ms with those floors, 13.5 and 11.5 with
all 8, and 13.8, 12.7 and 10.3 with 2 for both. (One cluster did not start, for a port in use.)

**Waiting for the disk gives up the processor at once** (`internal/process/durable`), and a write and its sync are one wait.
Otherwise Go's monitor thread polls until it can take the processor, and a store with two would stand still meanwhile.
This needs no privilege, unlike the [timer slack](small-files-and-the-tail.md#cpu) that it replaces. The monitor is
still woken after a wait, which is 4 to 12% of a server that is seldom busy.

**Raw syncs went** (in `638f0a0`). They were 8% cheaper for a store, in the table's one pair. But each held one of
its two processors, and a disk that hung made the whole store look paused.

## Changes are held back from Pebble

Most keys that a save writes are soon overwritten (totals, the session, the directory, the inode) or deleted (the lease,
the mark, three notices). `kv.State` keeps a group's changes in a B-tree for 2 s or 1 MiB, and then gives Pebble one
sorted batch, beside the applier. The state had no log of its own anyway, so a crash loses nothing more that matters.
Of a file's 59 writes, 17 now reach Pebble. Applying fell from 40% to 35% of the metas' profile on 7 cores, and flushes from 6.4%
to 1.5% on 32. We had hoped for twice that: the tree costs 6%, and decoding and allocating stay.

Teaching the shard to write each kind of key late would have saved the encoding too, with a special case for each.

## Smaller things

These were not measured one by one.

- Half of Raft's appends only said that more was committed, and each was answered. They now wait for the tick, or yield
  to the next append, and an acknowledgement replaces an earlier one that has not left.
- The Raft log's file is filled with zeros ahead, so that most syncs write no inode.
- The CRC was 17% of a store for large frames, at 5 GB/s. Touching each cache line first took a cold GiB from 207 and
  228 ms to 142 and 150, and a hot one from 50 to 59 (on a Xeon). The `klauspost/crc32` package made no difference.
- Large frames are sent and received by raw calls of 256 KiB, and a call goes to the worker that worked last.

## Together

Three runs each, in turn. "After" has the same hour's changes to the mounts and to the stores' buffers too.

| | Before (`5e0186f`) | After (`32bac95`) |
|---|---|---|
| 64 KiB files, 5 s: metas' CPU for each, ms | 1.34, 1.12, 1.31 | 0.90, 0.91, 0.91 |
| stores' | 0.98, 0.83, 0.94 | 0.74, 0.75, 0.78 |
| files a second | 4,476, 5,230, 4,082 | 5,761, 5,521, 5,133 |
| Large frames, 3 GiB: server CPU for a GiB, s | 4.24, 3.70, 4.38 | 3.47, 3.70, 3.96 |
| MiB/s | 859, 814, 624 | 708, 722, 722 |
| largest store, MiB | 162, 125, 129 | 133, 119, 121 |
| Main job, 4 mounts, 10 s: p99 save, ms | 21.7, 17.1, 20.5 | 17.2, 18.6, 19.6 |
| server CPU for a save, ms | 21.6, 18.0, 20.7 | 17.7, 19.7, 19.7 |
| Idle store, MiB | 32.1, 32.1, 32.1 | 31.6, 31.7, 31.8 |

**Both targets are still missed**: 1.66 ms for a file, and 3.2 to 4.0 s for a GiB. Only the gain on small files is beyond the
noise. On 8 cores of the same kind the same work cost 0.92 to 1.16 ms and 2.1 to 2.2 s, but CephFS was not run there.

Large frames were slower in two of the three pairs, so we ran them again on another machine, with 2 GiB. The loss did not recur:

| | Before | After | After, with `GOMAXPROCS=32` everywhere |
|---|---|---|---|
| MiB/s | 735, 885, 856 | 838, 922, 847 | 858, 818, 866 |
| server CPU for a GiB, s | 5.17, 3.95, 3.72 | 3.74, 3.35, 3.24 | 3.89, 3.94, 3.77 |

## Not done

The profiles are flat. None of these would save more than about a tenth of the whole, going by them.

- **Timer slack for the whole process** needs no privilege. With 250 µs or 1 ms it saved 1 to 11% on small files, within the noise of a
  busy machine, and it delays every timer and every theft of work.
- **Writing 64 KiB from where it arrived** helps only whole pages, and costs a page of disk for each file.
- **Generated code for protobuf** might halve the metas' 17%, for a second generator and a larger program.
- **Holding appends until the last is acknowledged** would add a round trip, and small files are bound by latency.
- **Followers that apply the leader's writes**, and not its commands, need a leader that applies before it commits.
