# Four trade-offs of the write path

Runs are `realmfs bench --dir DIR --fsync` on a quiet 32-core VM, on loopback with one disk and 8 mounts:
the main job for 5 s, and `--scenario large-frames --limit 700M`. Three of each, in turn.

| | p50 save, ms | p99 save, ms | large frames, MiB/s | metas' CPU for those, s |
|---|---|---|---|---|
| kept (c11e614) | 12.9, 11.4, 10.0 | 30.7, 18.5, 17.1 | 620, 696, 791 | 1.35, 1.41, 1.13 |
| forwarding (80e01aa) | 12.6, 11.2, 10.9 | 25.8, 21.7, 20.6 | 601, 617, 690 | 1.44, 1.30, 1.33 |
| objects of 256 KiB (as in 12a0b20) | 12.1, 12.3, 11.2 | 22.5, 23.4, 18.7 | 667, 717, 709 | 1.81, 1.53, 1.62 |

## 1. Three copies from the client, or one that is forwarded

Level on loopback. A lone writer's fsync took 6.8 ms against 5.7, in one run on a busy machine. With
forwarding, a paused store also stalls a third of its groups' writes until they time out, where two of
three answers hide it now. So the client sends all three. That takes three times the client's
bandwidth, which loopback does not show, so we repeated it on ten virtual machines 2 ms apart: the client
library on 8 cores, 12 saves a second for 14 s, and then four writers of 8 MiB frames for 3 s. Three rounds:

| | p50 save, ms | p99 save, ms | large frames, MiB/s |
|---|---|---|---|
| three copies from the client (c11e614) | 24.5, 21.0, 18.5 | 32.6, 28.9, 29.5 | 263, 257, 258 |
| forwarded (80e01aa) | 28.7, 26.8, 24.9 | 40.1, 42.3, 36.1 | 352, 384, 379 |

Forwarding gives one client 45% more throughput, and costs a third more at the p99. The p99 is what we are
for, so the choice stands. A client might one day forward only its streams. The forwarder was simple: it
passed a write on only once it had all of it. [Large writes are now forwarded](forwarding.md), in another way.

**Giving two copies a head start** (ff10c0f) should have let them finish a third sooner, with the third copy as
a hedge. On the same machines, against the same code without it:

| | p50 save, ms | p99 save, ms | large frames, MiB/s |
|---|---|---|---|
| all three at once | 22.2, 21.6, 21.1 | 35.3, 33.5, 31.4 | 231, 237, 276 |
| the third held back | 22.4, 19.4, 19.2 | 32.3, 27.8, 39.1 | 243, 274, 239 |

Perhaps a tenth at the median, and nothing that we could show at the p99, for a longer time with two
copies. It was removed. With 180 saves in a run, the p99 is the second slowest, so it may deserve a longer trial.
[It got one](slowest-saves.md#the-third-copy), and lost again.

## 2. Create as a commit of its own

Kept. In `6262628` the client chooses the inode's number, returns at once, and sends the create with the
file's first commit. Three runs in turn, through FUSE, with 4 mounts for latency and 16 for rates:

| | A commit of its own | Folded |
|---|---|---|
| Main job, 8 s: p50 save, ms | 10.1, 9.5, 8.4 | 7.5, 7.9, 7.7 |
| p99 save, ms | 27.0, 19.6, 17.7 | 15.5, 17.6, 14.4 |
| A lone file of 1,000 bytes, ms | 4.1, 4.0, 3.4 | 2.7, 2.4, 2.7 |
| 64 KiB files a second, 2 s | 5,034, 4,932, 5,001 | 4,488, 4,282, 4,267 |
| the same in one directory | 2,880, 2,924, 3,034 | 7,155, 7,287, 6,779 |
| server CPU for each of those, ms | 2.28, 2.35, 2.21 | 1.23, 1.21, 1.23 |

Folding is a fifth faster on the main job, and meets both targets for one directory. Across directories it is slower,
probably because every create then has a place in the order, and the shards take turns. It loses all the same: another client
misses a name whose create has returned, and O_EXCL can have two winners. These figures are the most that a correct
version could gain. A reservation in the leader's memory is lost with the leader. A lease on the directory makes
readers wait for a paused writer. A durable reservation is the commit.

## 3. The size of objects, and tiny files

Smaller objects are on their way while the frame is still being written, which took 0.5 ms off a lone
writer's fsync in one run. The main job did not show it, and every map is four times as long. With
4 MiB, a lone save was no faster. In the run of large frames that build crashed its stores, and the
one left filled its disk: the engine keeps an object's blocks in a 16-bit set, which 4 MiB overflows. So
that side has no figure for large frames, and raising the constant alone no longer compiles. 1 MiB stays.

In `ac3fceb` a file of up to 4 KiB lives in its shard's object map, and no store hears of it. Three runs in turn:

| | In the stores | In the shard |
|---|---|---|
| A lone file of 1,000 bytes, ms | 4.1, 4.0, 3.4 | 2.8, 2.8, 2.8 |
| 4 KiB files a second, 16 mounts, 2 s | 5,531, 5,879, 5,970 | 6,226, 6,434, 5,836 |
| the metas' CPU for each, ms | 1.09, 1.05, 1.02 | 1.61, 1.61, 1.68 |
| the stores', ms | 0.75, 0.73, 0.72 | 0 |

A lone tiny file is 30% quicker, where we had guessed a fifth, and a crowd of them 6%. But the work moves from the
stores, of which there are hundreds, to the metas, which spend half as much again. No frame is that small, and data would
have a second place, which the checks of the stores do not cover. It was removed.

## 4. A log that alternates between shards

In turn for up to three shards, and otherwise one step across them. [client-log.md](client-log.md) has
both sides' figures.
