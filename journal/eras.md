# Eras: what follows a forced recovery

## The problem

`force-recovery` let Raft go on with what was left, and nothing above Raft was told. We put the disks of a crew back to an
earlier moment in the simulation, and saw all of these:

- A new file read back the bytes of a lost one. Positions were used again, so sessions and versions' names were too.
- The stores deleted the data of the lost files, so better disks would have been no use.
- Data that had moved since the old map was dropped by the stores that had it, because the map did not list them.
- A client that stayed up went on reading the lost contents, because its cached generation was the higher one.
- With two crews, a shard that was behind the forgotten events never served again. A shard that was ahead of the timeline skipped
  its events, and listed snapshots that could not be deleted.

## Where the new numbers come from

| Option | Why, or why not |
|---|---|
| Ask the stores and the shards for the highest number | A store that is away, or a client, may know a higher one. |
| Add a large constant | The same old disks, put back twice, give the same numbers twice. An operator who tries again does just that. |
| Put an era into every name | It changes every key and message, for something that happens once in years. |
| **Take the first position from the clock** | Chosen. It needs no survivor. |

A position stands for 8 µs since the year 2000, so the 49 bits of an inode's serial last for 142 years. No counter rises by 125,000
a second for long. If the clock is behind a number that is known to be used, we add 2^32 instead. A store also compares a repeated
write with what it holds, so a name that is used twice all the same gives an error and no wrong bytes.

The numbers of rollbacks and clones have too few bits for a clock. At first they only skipped between 16,384 and 81,919, by an amount
that depends on the era. Two eras from the same disks could then give copies the same inode numbers, with a chance of about n in 32,768 if
each made n rollbacks. Now every store notes about how high the numbers have gone, and the timeline skips above that when the store joins.
At first one store that had joined was enough for a rollback to start, and it could be one that had missed the lost era. Now most stores must have joined, in both eras, so one of them knows
(`TestNoCopyIsMadeInAnEraBeforeMostStoresHaveJoinedIt`, which failed before). The cost is that rollbacks and clones wait while half the stores are away after a recovery.
The old chance remains for the recovery's own repeats, which come before any store can join, and for two maps that have no such majority in common.

A wrong clock once gave exactly 2^32 more than the disks had, so two tries from the same disks got the same era. The nanoseconds of that clock now add up to 2^32 more
(`TestTwoErasFromTheSameDisksDifferThoughTheClockIsWrong`). A store that has been in a higher era makes the recovery begin again above it.

The crew's own count of forced recoveries had the same flaw, and follows the clock now too.

## Refusing or mending

We could have refused to go on when shards and timeline differ in more than sessions and snapshots. But every `mkdir` is an operation across
groups, so under any load that would have been every time, and there is no backup to offer as the way out. So the groups are mended.

We let the names in directories decide, not the timeline's tree. If the timeline is the one that went back, its tree would drop whole
directories that the shards still have. One rule then covers every direction: compare the groups as they are now, and never ask who is ahead.
The changes travel as ordinary events, which gives them an order and makes them happen once. A new leader simply compares again.

Every recovery mends, even one that lost nothing, because no node can know that it lost nothing.

A snapshot of which a part is lost was at first deleted, and [is now renamed](fixed/bug-recovery-deletes-what-is-left-of-snapshots.md), since it would otherwise show something else under the same name (P3). Each snapshot now
lists the shards that had a part in it. At first we used the directory's present shards, which would have deleted a sound snapshot whenever
a later `mkdir` had been dealt to the shard that was down.

Our first version also stopped every rollback that was under way. That would have left half of one even when nothing was lost. A rollback's
edits follow from its snapshots alone, so it is now finished if those are whole.

One that ended in the lost time cannot be finished: the timeline may have forgotten it, and a shard that went back lacks its undo snapshot.
At first such a rollback was not even counted. Each shard now keeps a trace of the last 1,024, and `status` names every one whose end some shard has lost.

## Caches

A heartbeat alone is too late: a shard's answer can come first, and the client would keep its own, higher generation. So each request
says which era its client knows, and a shard refuses an older one. An answer is thus always of the era of its request, and the client orders
records by era first. The mount adds the era to the generation by which it judges the kernel's pages.

## Figures

On real processes with two crews and 56,858 inodes, a third of them directories, a recovery was over 2.0 s after the command. Comparing
the groups took 0.5 s of that. In 120 seeds of `TestRecoveries`, 353 forced recoveries removed 677 names, found 1,017 inodes and
deleted 205 snapshots, and every check passed. None of them stopped a rollback or a clone.

## What is left

- The comparison holds all directories in the leader's memory, and clients wait for it. We have not tried millions.
- A crew all of whose members get old disks does not wait, and so is not forced. Its witnesses
  [notice that](limits/bug-raft-old-disks-make-stores-delete.md). A crew of one cannot be forced at all.
- The stores' brake keeps what the lost files named. It cannot bring back what was deleted before the recovery.
