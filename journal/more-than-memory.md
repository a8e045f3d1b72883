# More metadata than memory

Several parts assumed that a shard is small. The figures for what follows are in [docs/scale.md](../docs/scale.md#100-million-files).
The options that lost were reasoned about, and not built.

## fsck

The audit of a shard kept the name of every version in a map, on the leader, to compare the object records with the versions' counts. That is
80 GB at full size. It was one call with a limit of ten minutes, and told nothing meanwhile.

| Option | |
|---|---|
| Sort the names through temporary files | Exact, but it writes tens of gigabytes to the disk that saves sync. |
| Look up each object's count | It finds a count that is missing, but not one that is too high or too low. |
| One sum of hashes | It says that something is wrong, but not what. |
| **65,536 sums, and a second pass for those that differ** | Chosen. It takes about 2 MiB, and names the same versions as before. The report lists 100 problems for a shard, so 100 sums are enough for the second pass. |

A follower now does the audit, on a frozen state, and rests as long as it works. Most of that work is looking up each entry's inode and each inode's entry.
One reused iterator, in place of Pebble's `Get`, cut an `fsck` of 1.2 million files from 13.3 to 8.4 s (one run each, on a busy machine). A state transfer would change even a frozen state, so it first
ends the audit, and `fsck` begins that shard again on another replica. The command itself held four whole replica groups in maps. Shards and stores
list versions in the same order, so it now merges their pages.

Two things still grow. The command remembers each copy that it suspects, which after the loss of a full disk is millions. And the recovery after a loss
of metadata (`internal/mend`) holds every directory in memory.

## Caches

Pebble's cache of blocks was 192 MiB, and is now a quarter of the memory. It grows only with use. The cache of the directory tree was emptied
when it was full. It now drops one entry at random, which needs no bookkeeping on a hit.

A read holds the shard's lock for reading, and the applier needs it for writing. So one miss, in either, stalled all of a shard. Reading
from a frozen state would cure that for reads, but leases are granted in the same step and need the present one. Instead the leader reads the
request's records once before it takes the lock, and throws them away. That costs a few reads of the cache for each request, so it begins only when
the node's state has 64 MiB, about a million files. It does not cover old records in snapshots, or background work.

## Quotas

A new leader served at once, but enforced no quota until it had read all its inodes, which takes half a minute for ten million. Every replica
already summed the changes. Those sums are now stored, and a count ends in a command that corrects them. [The first design](quotas.md) refused stored sums because
one that is wrong stays wrong. The audit now compares them with the inodes, in `fsck` and at the end of every simulation. To have a quota counted again, remove it and set it again.
