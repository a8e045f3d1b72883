# Trimming in any order

## The problem

An old record was always filed under the newest snapshot that held it. Deleting oldest first, as retention
does, then visits each record once. Deleting newest first moved it down one snapshot at a time: 20 visits for
each record freed with 20 snapshots, and 2,000 with 2,000.

## Options

We built only the last.

**Dead lists, as in ZFS.** Order a snapshot's records by birth, visit those born after its neighbour, and hand
over the rest unseen. But ZFS's snapshots form a chain, and ours do not. A snapshot of a parent or a child
may lie between two of a shot, and a directory may have moved in meanwhile. So a record's birth does not say
who holds it. To know, a save would have to work out the oldest holder too. And a diff pages through those
keys by inode.

**A random holder.** Any order of deletion then takes about ln n visits. So does retention's, which took one.

**Leave the key for the diff, and watch the oldest holder with a second key.** A deleted snapshot's keys would
stay for as long as a weekly one lives, and every diff would read those of every shot.

**The far end.** A save files under the newest holder, as before. If that goes and others remain, the record
moves to the oldest. If that goes too, it moves to the newest again.

## What it gives

Visits for each record freed, with 20 snapshots, each trimmed before the next is deleted
(`go test -v -run InProportion ./internal/meta/shard`):

| Rewritten between two snapshots | Oldest first | At random | Newest first |
|---|--:|--:|--:|
| every file | 1 | 1 | 1 |
| a tenth | 1 | 2.2 (was 2.1) | 1.8 (was 6.9) |
| none | 1 | 4 (was 3) | 2 (was 20) |

## What it costs

- Deleting from the two ends in strict turns still visits a record for each snapshot. A directory that moved
  between two of its holders adds a visit, as the record goes back only as far as the move.
- A diff, and so a rollback, must also look under older snapshots. Each of those notes its reach: the newest holder of
  any inode that came to it. A diff reads only those that reach it and lie on its own branch of the tree. That is
  why a record never moves back past a directory's move.
- The first deletion still visits records that it does not free. A dead list would not.

`TestSnapshotsAndTheirDiffsSurviveDeletionsInAnyOrder` checks contents, diffs and exclusive sizes against a
model, with moves, renames and hard links. It passed 150 seeds, and fails if any of the four conditions in
`elders` is taken out.
