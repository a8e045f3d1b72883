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
bandwidth, which loopback does not show. To compare on separate machines, build stores and client from
each of the two commits, and run `realmfs bench --metas HOST:PORT --fsync`, also with `--scenario
large-frames`. The forwarder is simple: it passes a write on only once it has all of it.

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
