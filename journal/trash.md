# A trash at the stores

**Problem** A shard says that a version is released if no record names it and its session can no longer commit it. A crew that starts on disks from just before a commit says so of confirmed data,
and [may have no witness](limits/bug-raft-old-disks-make-stores-delete.md). The stores deleted that data, so that even the right disks could not bring it back.

## What goes there

| Option | Outcome |
|---|---|
| Every deletion | Rejected. Deleting would free no disk until room is short. |
| Whatever a store learns by asking, and not by a notice | Rejected. That includes each version that a living client stages and then replaces, which is ordinary traffic. The client's own word that it has settled them is in the shard's log, so that verdict is sound in any history. |
| What a store learns by asking, of a session that has ended | Chosen. The shard names those sessions beside its verdicts. |

The choice also catches harmless data: deletions that a store has missed while it was out, or that its crash or a rebuild of its index has undone. To tell those apart, shards would have to remember every session for ever.

## Where it is kept

| Option | Outcome |
|---|---|
| Files beside the segments | Rejected. They would be freed at once, but each version is copied whole, even a patch of a few bytes. A store that returns after a long absence would copy gigabytes. |
| Another key in place of the version's | Rejected. Compaction carries a version's layout along only if the index has it, so a rebuild would lose the trash. An earlier release would never free the blocks. |
| A mark on the version, and a key that orders the trash by age | Chosen. Nothing is copied, compaction and rebuilds are unchanged, and the format stays 2: an earlier release ignores both, asks the shard, and drops the version. |

Blocks are shared, so the bytes that only the trash uses are counted block by block, in memory. That is why it has at most 131,072 versions. A version in the trash can be read, but counts as no copy, since it may go at any moment.

## Room

Dropped versions become garbage, which compaction needs seconds to free. To empty the trash only when a write is refused would make that write wait. So all of it goes while 8 GiB, or a quarter of a small disk, is still free.
In `TestTheTrashGoesLongBeforeTheDiskIsFull`, a store with trash takes as many objects as one without before it first says that it is full. If a store does refuse a client while it has trash, it tells the client that room is coming.
The price is that a nearly full store has no trash. None of this has been timed.
