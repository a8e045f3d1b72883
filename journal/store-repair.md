# How a store stays in step

## The problem

Stores have no consensus, notices can be late or repeated, and a disk may be an old copy. Yet
`healthy`, and the removal of a group's former members, rest on a store's word that it has caught up.

## What we chose

The store keeps three sets in memory, under one lock with its map: staged versions, wanted versions,
and groups to reconcile. It has caught up when nothing is wanted and no listing is owed. Each set is
bounded, and overflows into a reconciliation of the group. None is on the disk, because after a start
the store has to ask the shards about everything anyway.

A commit needs two copies, so its notice often overtakes the third write. The store holds the notice
for up to 50 ms while the write lands. Otherwise it would call itself behind all the time under load.

## Leaving a group

The first plan was to drop all of a group's data on leaving it. That can lose a copy that a commit
counts on: A acknowledges a staged version, leaves, drops it, and is made a member again under the
same incarnation. So even a store that has left asks the shard. It drops what is released or already
committed, and keeps what is staged. This also settled writes that race with a change of map: the
store need not refuse them, since the shard ignores a stranger's acknowledgement, and the bytes go
by the same rule.

## Repair multiplied clones

Repair fetches whole versions, which is simple and can be verified. But forty snapshots of a patched
object, which take little over 1 MiB at the source, would take 40 MiB at a newcomer. Copying the
extents as they are would tie the stores' layouts together. Instead a read names the version's family,
as a hint, and the newcomer stores only the pages that differ from the last copy of that family. A
wrong hint costs space, never bytes. A wiped store that held 262.2 MiB, with 30 snapshots of patched
objects, came back with 262.2 MiB. The network still carries each version whole.

## Pace

While clients write, [repair workers rest](giving-way.md#repair), and the scrub reads 4 MiB
a second in place of 32. The scrub's figures are guesses. [store-costs.md](store-costs.md) has what a
repair does to the p99 of a save, and a stricter pace that did not help.
