# Holes, and files without a name

Samba, `fallocate` and programs that save atomically with `O_TMPFILE` all got EOPNOTSUPP. The options below were reasoned about, not raced.

## Punching

A punch must be ordered with the writes around it, and be whole in a snapshot. It may cover a million objects, and
[one command may drop only 256](bounded-commands.md#sweeping).

| Option | Why not |
|---|---|
| Write zeros | It frees nothing, and a write is whole only up to 32 MiB. |
| A step of its own, beside `Changes` | Each punch would cut the log and cost a commit, and later writes would need a second way to find their base. |
| List the objects to drop | The list has no bound, and the client would have to read the whole map. |

So a file's change carries up to 16 ranges, and a truncation is now just the range that has no end. Both use the same cuts and the same
sweep. A seventeenth separate hole waits for a commit.

An object is data up to its length and a hole after that, so it can lose only its end. If data follows the range in its last object, the client
writes zeros there in the same change. A file that is punched from its start in small steps therefore keeps
most of its space, as zeros. Punch whole MiBs to free space.

**A punch frees no quota.** A quota counts sizes, holes included, so that overwriting can never be refused and a mount can refuse growth without
asking a shard. If a punch gave room back, each write would have to know whether it fills a hole, and a write through a mapping could not be refused at all.

## Files without a name

Such a file is an orphan from birth. The pins that [keep an unlinked file](open-files.md) keep it too, and the same reaping removes it when its client
closes it or is fenced. Making it under a hidden name would have shown it to snapshots, and would have needed a second kind of cleaning.

A link takes it off the list of orphans. Before, no orphan could be part of an operation across shards. Now one can, and the reaper must leave it alone
between the prepare and the decision, because a decided link must not fail.

## What changed since the first version (6374c5b)

- The zeros of a punch go through a write's admission. Before, they took no room at the stores and did not check their base, so one punch on a full cluster, or in given-up data, could cost the mount its log.
- The mount holds back write-backs during a punch and notes its range, as for a direct write. Otherwise a mapped page could bring the old bytes back.
- The mount commits after each punch, since programs look at `st_blocks` next, and only the shard knows that. The library does not wait.
- A cut's `end` is 0 if it has none. So old truncations replay to the same records, and no level is needed.

The simulation has the new calls in two tests of their own, `TestHoles` and `TestHolesUnderFaults`. Adding them to every test would have changed what each old seed does.
