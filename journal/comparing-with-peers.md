# One yardstick for realmfs and its peers

The fixes for wrong answers made small writes, warm reads and tasks several times slower, while the main job's p99 moved by a
quarter ([past-measurements.md](past-measurements.md)). That job wrote in calls of 256 KiB and was run with fsync, which no renderer does.
So the benchmark got a row for each thing that real programs do, and MooseFS, which is the faster peer in most of them.

## Choices

- **Real `tar`, `rsync`, `find`, `rm` and `ls`.** An imitation would omit the calls that cost most. The price is a process's start in each row:
  a few ms, and about 50 for rsync, which shows only at a small scale.
- **Imitations of Blender, oiiotool and maketx in the saves,** because the real ones spend their time on pixels. `scripts/real-programs` runs those.
- **Large reads go into one buffer, and are checked afterwards.** Checking on the way would be much of a local disk's time. A task still checks as it goes.
- **A step that fails has no time.** An early error would otherwise make that system the better peer.
- **One program drives every system,** so an older realmfs gets today's workload. The control protocol's version has changed since 5a6ff27, so that
  build's calls to servers are not counted.

## Counting the kernel's requests

| Way | |
|---|---|
| A counter in the mount | Exact and needs no root, but the peers and older builds lack it |
| The mount's read calls, from `/proc/PID/io` | Includes its sockets |
| The tracepoint `fuse_request_send`, filtered by connection | Chosen: the same for every system |

The first version mounted tracefs in a mount namespace of the script's own. Such a namespace keeps a copy of every other FUSE mount
on the machine, which could then not end. The benchmark now reads the tracepoint's number from a mount that is attached nowhere.

The first counts, at a small scale:

| Requests | MooseFS | CephFS | 5a6ff27 |
|---|--:|--:|--:|
| A third task | 2,070 | 8,697 | 15,236 |
| 1 MiB by rename | 213 | 222 | 94 |
| 16 MiB in 4 KiB writes | 8,196 | 8,198 | 4,106 |
| 60 tiles again | 4 | 5 | 67 |
| `tar -x` of 30 files | 418 | 546 | 664 |
| `rsync -a` of those | 668 | 775 | 1,220 |
| `ls -l` of 200 files | 1,010 | 1,216 | 2,021 |

With leases, that `ls -l` also made two calls to servers for each file, and as many when it was repeated.
