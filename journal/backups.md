# Backups of the metadata

## The problem

The stores know nothing of files. Before this change, losing the disks of one crew of metas made all data on the stores useless.
A copy of the metadata is not enough by itself: the cluster goes on deleting the data that the copy names.

## The cut

| Option | Why, or why not |
|---|---|
| Copy each meta's directory, or take Pebble's checkpoints | Every group would be from another moment. Mending would then remove names and delete snapshots at each restore. |
| Stop commits while the groups are frozen | Saves would wait for the slowest shard. |
| **Freeze each group as it applies one event of the timeline** | Chosen. It is consistent for the same reason as a snapshot, and nobody waits. |

Every member freezes, not only one. So the reader can use followers, and can go on from another member in the middle of a group.

## Keeping the data

| Option | Why, or why not |
|---|---|
| Hold a snapshot of `/` | This was our first plan. It keeps the live tree's data, but not that of the snapshots which are deleted after the cut. |
| Also put off the deletion of those snapshots | A deleted snapshot would have to be hidden and alive at once, in every listing, diff and rollback. |
| Stop all deletion between backups | Every scratch file of the day would stay. |
| **Retain each version that had a name at the cut** | Chosen. The backup has its own copy of the records, so only the versions matter. |

A shard now stores the position at which each version got its first name, which costs eight bytes. When a version loses its last name,
and a backup's cut lies between the two positions, the version stays named. Repair, drains and `fsck` therefore needed no change.

One side effect is that the first overwrite of an object after a backup counts as a late clone in `status`. The stores would
have dropped the old version, and the shard corrects them.

## Knowing that a backup is too old

When a restore is needed, only the stores are left. So each store notes the list of kept backups on its disk. A restore reads or asks for
those notes, and refuses a backup that was released. If no store can be asked, the timeline finds out when they join, and `status` reports it.

The order of a backup's last steps matters. The files are synced, the timeline marks the backup complete, the files are read back, the directory gets its name,
and only then are older backups released. A crash between any two steps leaves the older backup restorable.

## The restore

A restore writes a meta's directory as if its crew had been forced to recover, so [eras](eras.md) do the rest. What it writes depends
only on the backup, so the machines need not talk to each other.

A restored cluster counts as healthy before it is accepted, unlike one that was forced to recover. Its state is consistent, and the operator has already agreed to the loss.
The stores still delete nothing until then.

## What went wrong on the way

- A forced recovery makes the members that it left out give up their data. Used for a restore, that rule would have let one node, restored by mistake,
  undo a running cluster. Members that disagree about a restore now refuse each other, and keep their data.
- The check that no meta is running was a call, which a wrong credential made fail like a stopped node. It now only connects.
- Versions of a shard that was added after the cut had no shard left to release them. The stores now drop them once the restore is accepted.
- A store that was drained after the cut could not be drained again if all of its group's members were gone, though a former member had the data.

## Figures

We used seven virtual machines with TLS: three metas with four cores each, three with two stores each, and one for the clients, which also wrote the backups.
The cluster had a million files. `scripts/backup-cost` played the main job for 20 s, alone and beside one backup after another, three times each.
The table has the median and the range of the slowest 1% of saves, in ms. [The results](results/backup-cost.json) have each run.

| Build | Saves | Alone | Beside backups |
|---|---|--:|--:|
| First | 70 a second, of 1 MiB | 126 (90 to 126) | 182 (89 to 184) |
| First | 500 a second, of 64 KiB | 42 (36 to 64) | 56 (52 to 72) |
| Paced | 70 a second, of 1 MiB | 89 (61 to 92) | 78 (64 to 78) |
| Paced | 500 a second, of 64 KiB | 33 (31 to 38) | 40 (35 to 40) |

We had expected that reading from followers would cost nothing. But every meta leads some group, so a backup at full speed takes processor time from saves.
The paced build packs each page into one buffer, and rests as long as the page took. A backup of 27 MiB then takes 5.6 s instead of 2.6 s.
The two builds ran one after the other, and the machines' own noise is about as large as the cost that is left.

With the first build we also cut the metas' power under load, and removed their data. Restoring took 3.2 s on each machine, and the cluster served 4 s after the metas started.
A mount that had stayed up read all 100 files of a shot and its snapshot, both of which had been deleted after the cut. `fsck` found no problem.

In 100 seeds of `TestBackups`, no restore had anything to mend. With the retaining of versions taken out, its first seed fails.

## What is left

- Every backup is a full copy, and it is not encrypted.
- A restore still compares the groups, as a forced recovery does, and holds all directories in memory for that. We have tried 9,000 directories and a million files.
- The metas must get their old addresses.
- Credentials that were revoked after the cut work again until they are revoked once more.
