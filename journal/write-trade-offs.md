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
passed a write on only once it had all of it.

**Giving two copies a head start** (ff10c0f) should have let them finish a third sooner, with the third copy as
a hedge. On the same machines, against the same code without it:

| | p50 save, ms | p99 save, ms | large frames, MiB/s |
|---|---|---|---|
| all three at once | 22.2, 21.6, 21.1 | 35.3, 33.5, 31.4 | 231, 237, 276 |
| the third held back | 22.4, 19.4, 19.2 | 32.3, 27.8, 39.1 | 243, 274, 239 |

Perhaps a tenth at the median, and nothing that we could show at the p99, for a longer time with two
copies. It was removed. With 180 saves in a run, the p99 is the second slowest, so it may deserve a longer trial.

## 2. Create as a commit of its own

Kept, and the other side was not built, since no figure could change the answer. It would save at most
that commit, about 1.5 ms of 8. But a name whose create has returned must never be reported missing on
another client, and O_EXCL must have one winner. A reservation in the leader's memory is lost with the
leader. A lease on the directory makes readers wait for a paused writer. A durable one is the commit.

## 3. The size of objects, and tiny files

Smaller objects are on their way while the frame is still being written, which took 0.5 ms off a lone
writer's fsync in one run. The main job did not show it, and every map is four times as long. With
4 MiB, a lone save was no faster. In the run of large frames that build crashed its stores, and the
one left filled its disk: the engine keeps an object's blocks in a 16-bit set, which 4 MiB overflows. So
that side has no figure for large frames, and raising the constant alone no longer compiles. 1 MiB stays.

Tiny files in the inode were not built. We measured the most that they could save: create, 1,000 bytes
and fsync took 3.1 to 3.4 ms, and the same with a truncation, which stages nothing, 2.4 to 2.7. A fifth
is not worth a second place for data, in the Raft log and in each old version of an inode.

## 4. A log that alternates between shards

In turn for up to three shards, and otherwise one step across them. [client-log.md](client-log.md) has
both sides' figures.
