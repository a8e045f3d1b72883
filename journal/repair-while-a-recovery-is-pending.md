# Repair while a recovery is pending

## The problem

A recovery empties the list of backups, so no shard names their data. It stayed only because the stores delete nothing until the recovery is accepted and a new backup is made.
Repair copied only what was named, so [three drains or new disks lost it](fixed/bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md), with the cluster healthy in between.

A restore then predicted that loss by counting stores. It erred both ways: it [missed a loss](fixed/bug-fix15-restore-misses-the-loss-of-stores-added-between-backups.md) of 130 files in 300, and refused whole backups in four other cases.
Each fix of the count had added a field to the stores' notes, and a case.

## The options

| Rule | Why not, or why |
|---|---|
| Count better | Tried twice. It loses the data all the same. |
| Keep in the list each backup that every shard still retains | It helps no recovery that goes back to before the backup, which is the usual one when an older backup is tried first. |
| Refuse drains until there is a new backup | Disks die unasked. |
| **Repair all that the stores hold** | It needs no list. The stores already keep it all, and `Inventory` lists it. |

Only the last was built.

## The rule

The first draft was one sentence: a member copies what its group's other stores hold. Three more parts were needed.

| Case | What happens |
|---|---|
| A member has a new disk, or is new | Its review lists the group's other stores before the shards (`store/unnamed.go`). A version stays wanted though its shard calls it released, until no store that is up has it. A store's return brings another review. |
| A column has no other member | The review reads the descriptions in the rest of the set, and rebuilds the pieces that they list. It first asks the shard about a page of them, and reads only those of forgotten stripes. Each column with a piece [keeps the description too](fixed/bug-forgotten-stripe-loses-both-descriptions.md). |
| The map is from before a move | A store that holds a group's data and is no member says so until it has seen the members have all of it (`store/unshared.go`). Until then it is a former member, and cannot be removed. |
| The map lacks the group or the set | The planner forms it again, with those stores as its members, so that little has to move (`placement/forgotten.go`). The descriptions give a set's width. |

`accept-recovery` then checks the data that the shards name, with `fsck`'s own code, in place of any prediction. It reads no bytes: reading a large cluster takes days, and accepting changes nothing about rot.

`backup create` waits until most stores have noted the backup's cut, and only then completes it. The other order cannot fail cleanly, since a complete backup lets the stores delete the data of the earlier ones.
So a backup that is noted as incomplete counts when `accept-recovery` asks whether there is one. At worst the stores then wait for one more backup.

## Wrong guesses

- **The timeline can tell when a former member may go.** A store that is listed at its join changes no member, so the members' earlier reports still say that they have caught up, and it would be let go at once. Having the store itself vouch needs no memory at the timeline, and mends any such race.
- **Every version has a shard.** One that was added after the restored backup has none. Its stores refused to read those versions for each other, and repair went round for ever. The test with an added shard found that.
- **The note's list of repaired backups can just go.** `backup create` used it while a recovery was pending. A note now takes in the newest backup then, and keeps its position, so that it calls nothing expired.

## What it costs

While a recovery is pending, repair also copies what nobody will want: overwritten data, and writes that were given up. A drain or a repair may need more room for that, and accepting the recovery frees it.
Each review lists the group's other stores, and the cluster is not healthy until that is done. After a restart of one store, all that share a group with it review that group.

Stripes from before level 3 that never got descriptions are copied in a drain, but not rebuilt. A set that cannot be formed again, for want of a description or of stores, is not repaired either. The stores that hold it keep the cluster unhealthy, and their removal is refused.
A restore no longer warns of stores that were all lost at once. It never did without a recovery, and `accept-recovery` now does in both cases.
