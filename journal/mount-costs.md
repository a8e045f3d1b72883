# What a mount costs

We missed three targets: small files a second, and a mount's memory, idle and loaded. Figures are through FUSE with
fsync, three runs each, taken in turn.

## Small files wait for a lock, not for CPU

We had taken the machine to be short of CPU. But the kernel locks a directory for each create, and the busiest of 32
gets a quarter of the files. Probes, not kept, on 32 cores with 16 mounts and 256 workers:

| Mean, ms | waits for the commit before | its own commit | from its answer to the next create |
|---|--:|--:|--:|
| `small-files`, all directories | 2.4–3.1 | 6.0–7.1 | 1.3–1.4 |
| `one-directory` | 0.05–0.08 | 3.9–4.2 | 1.1 |

Of the last column 0.1 ms is procfs. We take the rest for the five wake-ups of LOOKUP and CREATE. A file takes six
requests, and we found none that the kernel need not send.

**The busiest directory sets the beat** (`client/through.go`). A shard takes one commit at a time from a session.
Another directory's create slipped in while the kernel passed the lock on, and the next create then waited a whole
commit for it. Now it goes along with that one. Several commits in flight would do too, at more CPU for the metas.

## A loop of our own

go-fuse keeps up to 17 threads in `read(2)`, each with a buffer of 1 MiB and, at first, one of Go's processors. So a
mount needed many processors, and then most of its CPU went into waking threads. `internal/mount/device` waits in Go's
poller instead, and leaves only the decoding to go-fuse. That part of its API is marked experimental.

**By itself this gained nothing**: 1.02 ms a file against 0.89, in one local run each. The gain is that a mount can now
start with two processors, and take more as it gets busy. `small-files` on 32 cores, 2.5 s. Except in the first two
rows the servers have 4 processors, and the monitor is late:

| | Files a second | A mount's CPU for each, ms |
|---|---|---|
| Before (`c9fa973`) | 4,506, 5,133, 5,082 | 2.05, 1.80, 1.85 |
| the same with `GOMAXPROCS=8` | 3,893, 4,990, 5,011 | 2.25, 1.96, 1.97 |
| Our loop, 2 processors | 4,584, 5,358, 5,407 | 1.67, 1.57, 1.61 |
| and the busiest directory first | 4,963, 5,704, 5,683 | 1.57, 1.51, 1.54 |
| the same with 4 processors | 4,807, 5,337, 5,408 | 1.83, 1.78, 1.80 |

The host kept the first round waiting ten times as long as the others. `one-directory` stayed where it was, at 2,971,
2,990 and 3,067. For 4,250 a commit would have to take 2.7 ms.

After that, workers were kept for their grown stacks, and a small heap got more slack. All of it, on 8 cores with 4
mounts and 64 workers:

| | `8edcc3f` without these changes | with them |
|---|---|---|
| Main job, 20 s: p50 save, ms | 8.4, 6.6, 7.6 | 8.1, 7.4, 6.5 |
| p99 save, ms | 17.8, 12.3, 14.0 | 16.3, 13.4, 12.7 |
| the mounts' CPU for a save, ms | 15.2, 12.9, 13.8 | 10.9, 10.4, 9.1 |
| `small-files`, a second | 2,095, 2,120, 2,007 | 2,269, 2,278, 2,688 |
| the mounts' CPU for each, ms | 1.16, 1.19, 1.26 | 0.96, 0.95, 0.78 |
| `one-directory`, a second | 1,260, 1,367, 1,438 | 1,649, 1,392, 1,465 |

We ran the same on 32 cores, but the host starved that machine, for 340 to 680 CPU-seconds in each run against the
usual 2. It gave 887 to 4,492 files a second without and 867 to 4,653 with, and says nothing.

- **The late monitor is gone**, with its need for CAP_SYS_NICE. It would still save about 6% of a mount's CPU.
- **One processor** would save a quarter more on the main job, with the late monitor, at a p99 no worse (13.3, 15.0, 11.4
  against 17.1, 12.9, 13.5). But then one call that waits in the kernel stops the whole mount for a moment.
- **Not built:** answering a create with ESTALE to free the lock, and holding the caller in its second walk until the
  commit is done. Creates in one directory could then share a commit. It would use up the one retry that
  [the check of paths](kernel-caches.md) needs.

## Memory

**Loaded.** In four minutes of the main job with three times the snapshots, a mount peaked at 193 MiB, and at 181 with 300
small saves a second. The soaks had reached 202 to 228 by then. We put that down to go-fuse's buffers and the fewer
processors, but did not run the old code beside it, nor for half an hour.

**Idle, the target is met or missed by how the program got into the page cache.** `VmRSS` in MiB, one run each:

| After 10 s; after 3 minutes | A mount | A store | Of that, mapped files |
|---|--:|--:|--:|
| Just built | 31.4; 31.8 | 31.5; 33.0 | 26 |
| Read from the disk, as after a boot | 25.3; 25.9 | 26.9; 27.9 | 20 to 21 |

A program that was just written is mapped almost whole, we think because it lies in large folios. Those pages are shared
by all our processes. Unmapping them would lower the figure and free nothing, so we do not. What would truly shrink it:

| | MiB |
|---|--:|
| `bench`, `farm` and `torture` in a program of their own | 1.9 |
| Metrics without `promhttp`; profiles without `net/http/pprof`; diffs without `gob` | 0.4; 0.4; 0.3 |
| Bodies of `wire.Method` that are not generic | 0.2 |
| Collecting, and giving pages back, when idle | none |

A store that was just built would need nearly all of them, so we kept none. The linker already drops unused methods. Of the
rest, much is what Pebble imports: zstd in C, gogo's protobuf and Prometheus.
