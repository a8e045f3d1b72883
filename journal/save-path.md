# What a save waits for

## The path

From `mount --trace`, and from timing each call of one writer that saves 1 MiB in four writes and a
header. Medians, in ms, on a busy machine, at 7cacdf7:

| Call | Requests | Waits for | |
|---|---|---|--:|
| open, new | LOOKUP, CREATE | a read at the shard, a commit | 2.2 |
| open, truncating | OPEN, GETXATTR | a read at the shard, a commit for the lease | 2.1 |
| the writes | 5 WRITEs | two copies | 1.0 |
| fsync | FSYNC | staging on two stores, a commit | 4.9 |
| close | FLUSH | nothing | 0.1 |
| rename | LOOKUP, RENAME | a read at the shard, a commit | 2.1 |

Each directory on the path whose second is up adds a read. A FUSE request that needs no server costs
0.1 ms, so there was little to win in the mount. We went for what saves on one client do to each other.

## What changed

**The first fsync of a handle gives up the lease.** The release was a third commit, and a rename queued
behind it. Letting it ride on some later commit would leave a client that is paused just after its
close in the way of other writers. A handle that writes on pays for one more request for the lease.

**A close with nothing left to confirm waits for nothing.** It used to wait for whatever other threads
had written since its fsync. Those writes came after its own, so no promise covers them.

**One commit in flight for each shard.** Callers that all still wait have no order, so P2 lets them go
side by side. Only the timeline's order of attempts was in the way. So a commit may say `local`: the
shard then drives nothing, and answers with no outcomes if it would have to. That answer is remembered
like any other, or a late repeat could carry the step out twice. A crossing step still goes alone, and
so does any write that has returned.

These three, on a quiet 32-core VM with 8 mounts, `realmfs bench --dir DIR --fsync`, three runs in turn:

| | 0828f61 | 7cacdf7 |
|---|---|---|
| main job for 10 s, p50 ms | 13.1, 12.1, 11.9 | 12.2, 11.2, 12.9 |
| p99 ms | 28.5, 22.3, 20.9 | 21.7, 20.5, 22.9 |
| `small-files` for 2 s, a second | 1,847, 1,987, 1,958 | 2,320, 2,569, 1,844 |
| `one-directory` for 2 s, a second | 1,169, 1,276, 1,215 | 1,441, 1,368, 1,278 |

The main job's gain is within the noise. In the last run of 7cacdf7 the VM waited for its host ten
times as long as in the best. The floor was 3.9 to 6.4 ms in these runs, so p99 is four times that.

**A frame that is cut in two does not wait for its first half.** Another thread's create cuts the log.
The second half then took the first as its base, and could not be staged until that was committed. Now
it takes the first half's bytes along, if that makes it no more than four times as large.

**A stream gives way.** Beside a stream, each create and close waited for the stream's window, and for
a step across shards. The kernel locks a directory meanwhile, so at 70 saves a second they queued
without end. A handle with 64 MiB unconfirmed now waits, up to 10 ms for each MiB, while others wait
for the log. Both changes, `--scenario neighbour --duration 4s --count 1000`, 4 mounts:

| | 695a037 | 48e171d |
|---|---|---|
| p99 save alone, ms | 71, 33, 24 | 28, 32, 26 |
| beside the stream, ms | 923, 1,078, 1,040 | 50, 82, 60 |
| the stream, MiB/s | 405, 611, 632 | 250, 239, 243 |

The stream pays for it, while there are saves. The first change was not measured by itself.

## What we left

[A later round](small-files-and-the-tail.md) took up the monitor, the lookup and the one directory.

- GOMAXPROCS of 2 or 4, and GOGC of 400, changed no call's median.
- Go's system monitor is 37% of a mount's CPU on the main job. It polls every 20 µs after each blocking
  read of /dev/fuse. It is on no save's path, and avoiding it takes a FUSE loop of our own.
- Answering the LOOKUP before a create without asking would save 0.5 ms. But the kernel then judges the
  open by the directory's permissions, even if the file exists.
- FLUSH on a read-only handle is what ends fcntl locks at close.
- In one directory, each create waits for the last file's staging and commit (P2), under the kernel's
  lock. That holds a mount to a few hundred files a second there.
