# Rollback, clones and diffs

## The problem

A rollback must be atomic, survive any crash, wait for no client, and cost what changed: under 2 s for
1,000 files in a tree of a million. Saves must not pay for it.

## Choices (reasoned, not raced against each other)

**New inodes, not records restored in place.** The first plan rewrote each changed file. That needs
generations that only go forward, a way to keep old descriptors from writing into the restored file, a
second way for files that have since been linked elsewhere, and a place to stage records until the switch.
A new inode does all four: it is built out of sight in its final form, caches have never seen it, and old
descriptors have the old one. A clone is then the same code. The price is that inode numbers change, and
that a huge file with one changed MiB costs its whole object map.

**Snapshots wait for the switch, rather than their readers.** The first plan took effect at one entry, with
shards stamping their edits with that position afterwards, and reads of later snapshots waiting. That is
writing into the past, and the question of who holds a record assumes that nobody does. Now edits are
ordinary changes between two entries, and a snapshot that would fall between them is asked to try again.
To a user the wait is the same, but it comes in `mkdir` and not in `ls`.

**Nothing is staged but the copies.** Both snapshots are immutable and cannot be deleted meanwhile, so the
list of edits is a function of them. A new leader works it out again, and each group knows how many it has
applied. Copies are numbered by counting, for the same reason.

**Refuse first, or never.** The target is frozen before it is checked, so a check that has passed stays
true. There is no code to take a half-built tree apart, and none to go wrong.

**EBUSY, not waiting.** A change that waited would hold up its client's log, and with it other shots' saves.

**Finding what changed.** Rewritten inodes are filed under the old snapshot or a later one. Later snapshots
of other realms are skipped, unless a directory has moved there or they have inherited a file with several
links. Two things were missing. New names leave no old version, so entries in a directory that a snapshot
holds have an index by age: one more key for such a create. And an inode did not know its name, so one changed
file in a directory of a million would have cost a listing: it now carries the name of its newest link.
Files with several links still cost a listing of their directories.

## Measured, once

A million empty files in 1,000 directories, made by cloning. The whole cluster (3 metas, 6 stores, a mount)
had three cores of a machine whose load was over 40. Times are of the whole command.

| | |
|---|---|
| Rollback of 1,000 overwritten files, one in each directory | 0.55, 0.73, 0.60 s |
| The same, all in one directory | 0.78 s |
| Diff of the first 1,000 changes | 0.29 s |
| Diffs after that, with up to 1,000 replaced files to compare as well | 0.62 to 1.04 s |
| Clone of 10,000 files | 1.6 s, the mean of 100 |

The cost of the index to a save was not measured by itself.

## Limits

- A snapshot of a large ancestor inherits all that changes below it, so while such snapshots are taken, a
  diff of one shot steps over the other shots' changes on its shards.
- The leader keeps the switch in memory, and a number for each copy. A clone of a million files takes minutes.
- A cluster can make 2^21 rollbacks and clones in its life, and each at most 2^28 inodes on a shard.
- A rollback gives up, rather than remove a directory that has snapshots. Keeping them would need a place
  for snapshots without a directory.
