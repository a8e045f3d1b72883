# What bounds a lone save, tar and rsync

**The targets** were four round trips for a save by rename, 0.8 of MooseFS's time for a lone one, 1.8 for `tar` and `rsync`, and 1.0 ms of the metas' CPU for a commit. **All are missed by the work described here.**
A save takes [six round trips](retracing-a-rename.md). This entry says where the rest goes.

All times are from quiet virtual machines with 32 cores and one disk, through default mounts, in three runs with the variants in turn. "Before" is `b948df68`. Other work on reads and writes of the same day is not in them.
The trials were in the build `9d2b3663`, with a script that timed each system call. They are not in the product, and their code is lost.

## Where the time goes

Rounded medians, in µs. A renewal takes about 400, a commit 1,200, the staging of a small file 1,300, and a request of the kernel 50 to 75.

| | realmfs | MooseFS | What ours waits for |
|---|--:|--:|---|
| **1 MiB by rename:** open | 2,700 | 560 | A renewal, a commit, and two requests for each step |
| 32 writes | 1,850 | 5,300 | |
| close | 4,750 | 1,200 | Staging, and then a commit |
| rename | 3,200 | 800 | A renewal, a commit, and four requests for each step |
| **A file of `tar`:** open | 2,500 | 540 | As above |
| write and `futimens` | 2,750 | 520 | Staging, and then a commit |
| `fchown`, which alters nothing | 460 | 580 | A renewal |
| `fchmod` and close | 1,400 | 1,050 | A commit |
| **A file of `rsync`** | 13,100 | 5,200 | Five commits, a staging, eight reads and 38 requests |

**The roofline under the promises.** A name and an attribute are confirmed when their call returns, and bytes are staged before their commit. At these prices that is 4.9 ms for a file of `tar`, and 7.3 for one of `rsync`,
with no read and no request at all. That alone is 1.8 and 1.4 times MooseFS, which syncs no metadata. We found no commit that a promise does not need: `fchown` has none already, and `futimens` shares that of the bytes.

## What was gained

| | Before | With early lookups and the retracing |
|---|---|---|
| A lone rename, µs | 3,854, 4,379, 4,043 | 3,209, 3,158, 3,688 |
| The open of `rsync`, µs | 2,292, 2,851, 2,813 | 2,098, 2,250, 2,438 |
| `burst`: the median save by rename, ms | 21.4, 22.2, 22.6 | 19.6, 20.3, 21.7 |
| `burst`: p99 of all saves, ms | 41.8, 45.0, 52.0 | 42.9, 48.1, 54.5 |
| `1 MiB by rename`, over MooseFS | 0.93, 0.94, 0.95 | 0.81, 1.10, 0.86 |
| `tar -x`, likewise | 3.11, 2.59, 2.75 | 2.72, 2.57, 2.86 |
| `rsync -a`, likewise | 2.77, 2.67, 2.53 | 2.81, 2.44, 2.27 |

The last three rows are at `SCALE=0.1`, on another machine, and lack the short cut for a create in its own directory. Calls that had not changed differed by up to a fifth between the clusters.
**The p99 did not fall.** It rose by 3 to 7% in each pair, which is less than the seeds differ. We had expected the trips under the directory's lock to be much of that tail.

## Why not four round trips

The last two reads are each call's first. To spare them, the mount must answer from its cache unchecked, and the commit must check the path. A trial that guesses and never checks gives the bound:
a save of 13.6, 11.1 and 10.2 ms against 14.4, 12.1 and 11.6, and nothing certain for `tar`. That is 6 to 12%, and the check would take some of it back: the top of a path is on other shards, whose modes the commit's shard does not know.

It cannot be made right, since the kernel can end the call after any answer, with no request that could be refused:

| The kernel | Can the mount rule that out beforehand? | If not, after another mount has replaced the directory |
|---|---|---|
| refuses by the mode | Yes, by guessing only what plainly allows the caller. | |
| follows `..`, or finds a step absent | Only by the caller's memory, which need not be what the kernel has read. | ENOENT for a path that exists |
| crosses into a mount on the old directory | No. That mount may be in a namespace that nobody can list. | The frame is written to another file system. |
| meets a read-only bind | No, likewise. | EROFS in place of ENOENT or EEXIST |
| asks Landlock or another module | No. Nothing shows a thread's rules. | EACCES by the old directory's rule |

A first round trip that reserves the name would spare the commit instead. But the shard could not tell whether a silent client's create had returned, so a snapshot would have to wait for it (P5).

## The metas' CPU for a commit

A loop of `fchmod`, in µs for all three metas. No trial needs [a journal](raft-journal.md): each writes whole pages of Pebble's own log directly.

| | CPU | Switches | The commit's time |
|---|---|--:|---|
| As it is | 1,670, 1,408, 1,361 | 30 | 1,362, 1,143, 1,119 |
| The leader applies on the goroutine that read the acknowledgement | 1,446, 1,360, 1,477 | 30 | 1,164, 1,101, 1,195 |
| AIO, by a raw system call | 1,354, 1,189, 1,307 | 23 | 1,279, 1,101, 1,202 |
| Both | 1,519, 1,190, 1,266 | 23 | 1,312, 1,116, 1,184 |
| AIO, by an ordinary call | 1,608, 1,364, 1,411 | 30 | 1,313, 1,089, 1,129 |
| io_uring | 1,643, 1,194, 1,252 | 25 | 1,518, 1,096, 1,157 |
| On a second machine: as it is | 1,509, 1,490, 1,558 | 30 | 1,195, 1,131, 1,250 |
| Metas that start from one Go processor | 1,228, 1,529, 1,378 | 25 | 1,046, 1,318, 1,218 |
| That with AIO | 820, 1,144, 912 | 8 to 21 | 1,009, 1,097, 1,111 |
| **That with io_uring** | **990, 862, 876** | 8 to 13 | 1,059, 1,040, 1,057 |
| As it is, with the whole cluster on four cores | 1,449, 1,166, 1,321 | 29 | 1,230, 993, 1,119 |

So Go's scheduler has two costs, and the target needs both removed: a thread for each blocking call, and a thread for each goroutine that becomes ready while a processor is idle.
A raw AIO call can block on a hung disk, and the next collection then stops the whole meta. An ordinary one gains nothing. io_uring hands such a write to a worker.

**We did not take it.** With io_uring and one processor, the metas spent 15 to 21% less in `burst`. But its p99 was 38.4, 54.0 and 59.4 ms against 42.9, 48.1 and 54.5, and its longest save 51, 91 and 82 against 51, 62 and 72.
We suppose that calls wait behind flushes and the collector. The tail matters more than the CPU of a meta that is nearly idle, and a busy one spends [330 µs](cheaper-apply.md).

## How to go on

1. Have a meta take a second processor before each flush, compaction and hash, and then try io_uring again. It needs a fallback where that is refused, the scrub's change of `86554b01`, and tests of full and hung disks.
2. Let a small file's bytes ride in its commit. That spares a round trip of six, and 1.3 ms of `tar`'s 7. It takes a second kind of object.
3. `tar` at MooseFS's speed needs names and attributes that are confirmed by the close, which is another promise.
