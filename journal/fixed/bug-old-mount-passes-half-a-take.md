# A mount of level 3 passes half a take once the cluster is at level 4

**State** Fixed.

**Found by** The upgrade rounds against bd3f0ca6, at d1fa1023. Each had one violation of V9, and no other. They had none before [the verdict changed](../verdict-without-guesses.md), and CI upgrades only to a made-up next level.

**Seen** Four frames were saved, and two of them again. The verdict was "complete". In the run that we traced, the cluster was at level 4, and the mount was remounted 0.3 s after the review.

**Cause** By reading. From level 4 on, a shard keeps `displaced` and clears the old counts. A mount of level 3 reads only those counts, so it reports no history to any command, old or new.

**Fix** While the mount floor is 3, a shard adds counts to the inodes in its answers. They are made up from `displaced`, and nothing is stored.

**Wrong guess** We meant to send the counts that a mount already made up for old commands: one removal, of a file of one byte. By reading, the old command passes half a take with those too.
It takes so small a predecessor for a cut frame, disregards a removal from before the last frame was written, and sees even counts after half a third take.
The counts now differ wherever `displaced` does, and come with an order in which the higher ones are later. A mount gives old commands the same.

| Other option | Why not |
|---|---|
| Keep the real counts at level 4 | Two sets of rules would change every inode for good, for the sake of the days of an upgrade. |
| A check in the new command | The old command stays wrong, and it is the one that an old mount's machine has. |

**Cost** The old command now refuses a whole second take, even with `--since`. Until the floor rises, a shard copies each rewritten inode that it sends.

**Test** `TestHalfATakeShowsAcrossAnUpgrade` raises the data of bd3f0ca6, and reads the answers as its mounts do. With the real program:

    realmfs torture --old-release BD3F0CA6 --rounds upgrade --duration 0 --light --scenarios --store-disk 512 --dir DIR

Run it with `--rounds upgrade-kills` too.
