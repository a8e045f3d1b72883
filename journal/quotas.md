# Quotas

A quota must refuse a write before it is accepted (R14), but usage is spread over shards and over the
logs of many clients. And a save must not get slower.

## Who counts (reasoned; only the last was built)

[Stored sums for every directory](directory-sizes.md) have since replaced this.

| Option | Why not |
|---|---|
| Totals in every directory, passed upwards | Every save everywhere would write its ancestors, on other shards. |
| A stored counter for each quota and shard | Setting one on a big tree needs a resumable count inside the Raft log, and a counter that is once wrong stays wrong. Hard links make the totals of subtrees useless for a move. |
| Blocks of room that are lent to clients | Exact, but room must be recalled from a paused client, or others get EDQUOT for 30 s with room to spare. |
| **The leader counts in memory** | Chosen. |

The leader reads all of its inodes from a frozen state, and adds the changes since, which every replica
sums as it applies them. Rollbacks, clones and links need no code of their own, since all of them store
inodes. A directory that crosses the edge of a quota just starts another count on the shards below it.

**The price** is that count. With 503,603 inodes on one shard, `set` took 1.06, 1.14 and 1.32 s, half of
it rests. Moving them all out took 30 ms, and the figure was right 1.2 s later. It grows with the shard,
not with the tree, so a shard of ten million would take about half a minute, and allow too much meanwhile.

## Who refuses

The leader refuses names, by a mark on the step, since its followers don't know the usage. Bytes are
accepted long before their commit, so the client refuses those, from the room that comes with each lease
and each commit's answer. Before anything is refused, the shard asks all the others. So old figures can
allow too much, but `rm` makes room at once, and only a refusal costs a round trip.

Saves of 4 KiB through the library, 1,200 each, in turns, on a machine at three times its cores' load:

| | median, ms | p99, ms |
|---|--:|--:|
| no quota in the cluster | 5.29 | 20.8 |
| under a quota | 5.25 | 15.2 |

That shows only that the cost is below this machine's noise. With no quota in the cluster, a shard reads
a flag. With any, it walks up the cached tree for each inode that grows or moves, also outside quotas.

## Wrong guesses

**Reports every 250 ms seemed soon enough.** The first test made a directory, a link and a file under a
limit of three, and was allowed a fourth: the directory's inode lay on another shard. Now a shard reports
at once when what it has not told exceeds a sixteenth of the room that is left. Six writers on all shards
then go over by one frame each at most, in the simulation.

**EDQUOT is not the first error.** An open with `O_CREAT` tries to create, and must hear EEXIST at a full
quota, or no frame could be saved again.

**The simulation no longer replayed** 8 seeds of 30. The router kept its calls in a map by address, which
came to matter once the shards had many long polls to each other. It now numbers them.
