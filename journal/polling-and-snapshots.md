# Polling, and reading snapshots

## The problem

The fault test's final reading of its snapshots ran out of its two minutes on a crowded machine, at 1.2 to 1.4 ms a name. A node's second render task
also missed its target. Both read by whole paths, and [the kernel asks for every live step](no-names-in-the-kernel.md) of those.

## What a snapshot's names cost

We read the snapshots that the fault test's load had left, through a new mount: 1,633 names, of which 1,306 were files.

| | Before (`34e1abb`) | After |
|---|--:|--:|
| Lookups, all of them from the working directory down to `.snap/NAME` | 8,764 | 8,764 |
| Opens, and as many releases | 1,306 | 1,306 |
| Reads | 1,360 | 558 |
| Calls to shards for inodes | 778 | 442 |
| The mount's threads went to sleep, times | 29,000 to 30,000 | 17,000 to 18,000 |

- **Files that had been moved between shards cost two calls each**, one for the inode and one for the object map. The map now comes with the inode, and one call
  brings all such files of a listing that live on one shard.
- **Reading ahead starts at a directory's first file** in a snapshot. Empty files and directories no longer interrupt it.
- **The first open of a file of up to 32 KiB puts its bytes into the kernel's pages**, if the client has them. No handle exists before that open, so no request can have a page locked.
- **The kernel keeps a snapshot's listings.**
- **The device's reader answers a release itself**, unless the file may have many pages.

## Polling

A lookup took 13 µs when the caller and the mount shared one processor, and 50 to 100 µs when they did not. Nearly all of the difference is the waking of two
idle processors. So after an answer from memory the reader now polls the device for up to 0.1 ms (`device/reader.go`). It does not poll after a write, while another
request waits, or unless the machine has a processor to spare. Polls that find nothing are limited to one in eight requests.

These are medians of four rounds of `scripts/cached-requests` on a virtual machine of 8 cores, with the mount's CPU time after the semicolon.
[The raw figures](results/cached-requests.txt) call the builds `old`, `nopoll` and `new`. Each round saved for only 5 s, so the p99 saves there are noise.

| | Before | After, without polling | After |
|---|--:|--:|--:|
| A second task, ms (the CPU is the mean of both tasks) | 527; 367 | 575; 325 | 285; 342 |
| A cached 4 KiB read through `O_RDWR`, µs | 68; 30 | 71; 30 | 25; 25 |
| A name in a snapshot, µs | 1,164; 682 | 877; 461 | 541; 469 |
| The same with three busy threads for each core | 2,070; 427 | 1,462; 332 | 1,436; 306 |
| p50 save on the main job, ms | 11.2; 14.6 | 10.1; 12.9 | 9.9; 13.4 |

**Polling loses where waking is cheap.** On a quiet machine of 32 cores, `realmfs bench --scenario launch` gave these second tasks, in ms.

| | Without polling | With it | CephFS |
|---|---|---|---|
| `34e1abb` against the code shortly before `36eae72` | 231, 222, 215, 204, 237, 222 | 272, 257, 301, 279, 289, 259 | median 1,689 of 12 |
| `36eae72` both ways | 297, 211, 171, 182, 179, 257 | 250, 301, 198, 199, 186, 214 | |
| The same beside eight busy threads | 396, 300, 254 | 361, 376, 394 | |

We kept it, because it halves the time on the machines that missed the target, and the target is met either way on the other. A mount that measured
its own waking could choose for itself. We did not build that.

## The fault test

We ran the failed lines of [the check](campaigns.md#the-check-of-c647eaf) unchanged, two clusters at a time, on one virtual machine of 8 cores. Its load was
over 40 when we looked. Each ran once, and none had a violation. **The old code passed there too, so these runs do not show that the failure is cured.**

| Code | Seed | Final reading, s | ms for each name | Slowest snapshot beside a faulted client, ms |
|---|--:|--:|--:|--:|
| `34e1abb` | 2002 | 66 | 0.77 | 479 |
| | 2003 | 79 | 0.74 | 391 |
| `5e2c9e9` | 2002 | 58 | 0.80 | 495 |
| | 2003 | 75 | 0.64 | 547 |
| `36eae72`, with [postponement](read-leases.md#late-holders) and many other changes | 2002 | 12 | 0.37 | 133 |
| | 2007 | 47 | 0.36 | |

## What we did not take

| Option | Why not |
|---|---|
| Letting the kernel keep leased names, with a timeout no longer than the term | The timeout starts when the kernel handles the answer. A mount that is paused just before it writes an answer would hand out a name after its lease had ended. |
| Taking names back with `FUSE_NOTIFY_INC_EPOCH` | A paused mount cannot send it. It also drops cached pages and detaches mounts below. |
| Letting the kernel keep the name `.snap`, which is two of a file's nine requests | A path that starts in that directory would then be judged by a mode up to a second old. |
| FUSE over io_uring | This kernel has it switched off, for the whole machine. We could not test it. |
| No requests for opens | The kernel offers that only for a whole mount. |
| Cached reads through `O_RDWR` | One flag governs a handle's reads and writes, and [a cached write has no recognisable end](mappings.md#cached-or-direct). |

On a saturated processor, 45% of the mount's time goes into sleeping and waking, 18% into reading and writing the device, and about 21% into the lookup itself,
with no part that stands out. So these changes do little for a task on 125 mounts that share four cores.

## Wrong guesses

- We took the reading of snapshots to be bound by FUSE alone. It also made about one call to a server for each name.
- We expected the fault test's final reading to gain as much as the script's. In the one pair of like runs, it gained little or nothing.
