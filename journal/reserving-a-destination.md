# Reserving a copy's destination

## The problem

A transfer took all changes after its marker for its own. So it [overwrote what others had saved](fixed/bug-mirror-overwrites-writes-at-its-destination.md), or put that into the copy.

## The options

| Option | Verdict |
|---|---|
| Look at each file before it is replaced | It narrows the race, and leaves it. |
| A snapshot before each resumption, and a comparison of both diffs at the end | It keeps nothing that is saved during a transfer. A transfer that keeps failing piles them up. |
| Move aside whatever is replaced, and judge it at the end | A patch in place and a `chmod` cannot be moved aside. Without patches, a changed file shares no pieces with its earlier copies. |
| Build the new tree beside the old, and swap them | Snapshots belong to the directory. |
| Reserve the tree for the mirror's session | Every program on that mount would pass, and a mount that starts again has another session. |
| Reserve it for the calls that name the marker | Chosen. |

None was measured: only the last closes the gap.

## The design

The reservation is a flag on the marker. So every shard already has it, a new one is seeded with it, it survives every crash, and `rmdir` ends it.
It is no barrier against a hostile machine, which can name the marker too. Credentials are for that.

- **Names, attributes and leases** are refused where a rollback refuses them. Steps across shards that were prepared earlier are aborted, by the same rule.
- **Contents** cannot be refused once a mount has accepted them. So the request for a marker recalls the leases below, and waits for them. Only then is the tree compared with the last copy.
- **Each run replaces the marker,** and so does the copy, in one command of the timeline. That shuts out an earlier run, also one on another mount, and no copy is taken if the reservation has had a gap.
- **The first marker says "unchecked".** A crash between it and the comparison would otherwise pass others' changes off as the mirror's. A second follows the comparison.
- **The mirror also looks before it reserves.** One that is forgotten after a failover would otherwise stop the farm for a moment every five seconds.
- **A rollback of the whole destination deletes the marker,** so the runbook for failing over is unchanged. One of a part is refused.
- **The mount knows the receiver by its process.** A descriptor would not do, since `chmod` and `rename` reach the mount without one. A mount that cannot see its callers gives the receiver [nodes of its own](fixed/bug-fix-mirror-refused-in-a-container.md): going by the user would let all of root's programs pass.

`sync` replaces what differs, as it always did, but first takes `before-sync-TIME`, and deletes that again if it has harmed nothing. It ends its reservation whenever it exits, since nobody may run it again.

Below level 3 a marker reserves nothing. The first run at level 3 that finds such a marker keeps the tree in a snapshot.
