# Hidden snapshots for tasks

`realmfs pin DIR` must show all that was confirmed before it began. A snapshot for each task would do that, but ten thousand tasks would make
ten thousand, and each would start with cold names. So tasks must share one while the tree has not changed, and any reader must be able to take one.

## Knowing that a tree has not changed

The answer must be exact, cheap for each task, and free for a save. These were weighed by reading the code; only the last was built.

| Option | Why not, or why |
|---|---|
| A counter on each directory, raised up to the root | Every save would rewrite its ancestors, some on other shards. |
| The shards' last commit indexes | Free, but any save on the same shard counts as a change. |
| An empty diff, as `--skip-unchanged` asks for | Exact, and free for a save. But it sorts all snapshots that have old records, and scans what is filed under each ancestor's. With hourly snapshots of the root, each task would scan the farm's last hour. |
| Whether anything is filed under the pin | Wrong: an old record is filed under the newest snapshot that holds it, which may be an ancestor's. |
| A read lease on the whole tree | A publish would wait for readers. |
| **A mark on the directory at each shard, which the first change below takes away** | Chosen. |

Every change edits an inode, and the first edit after a snapshot must keep the old inode. Only such an edit looks for marks: one map lookup for each ancestor,
beside a search and two writes that it makes anyway. Asking is one map lookup at each of the pin's shards, behind a read barrier.
The mark is stored, so a restart or a new leader ends no sharing. The timeline asks, with its own position, so that a shard has applied its part of any decided change.

**A wrong guess.** We expected outputs to lie beside the pinned trees. The first wrapper that we wrote was `pin JOB --live JOB/renders`, in which every frame would have ended the sharing.
A pin now lists up to 16 directories that its tasks do not read, and a climb that has passed one spares the mark. A task that does read them gets a new pin.

## Who keeps it

| Option | |
|---|---|
| Holds in the leader's memory, renewed by heartbeats | No log entries. But a new leader cannot tell a finished task from a cut-off one, so every election would keep every pin for an hour. |
| A command for each task's hold and release | Two entries for each task, and a late repeat of a release drops a later hold. |
| **Each session's whole list, with a number** | Chosen. One entry for each mount and pin, however many tasks it runs. Repeats and lost requests need no further rule. |

A warm task costs the timeline one read and no entry. A mount keeps an idle pin for 30 s, which covers the gap between two tasks, and drops an outdated one at once.
The hour after a fence is counted in the leader's ticks, as silence is, so an outage of the servers uses none of it. A new leader begins it again.

The timeline keeps pins under keys of their own. That is why `rmdir`, rollbacks, schedules and the catalogue needed no change.
Three things did: `fsck` took a pin of a removed directory for damage, a credential with subtrees would have lost such a pin, and an added shard must be told of pins.

## Found by second readers

- The wait until a new pin's shards have it was skipped if another task's pin, with other exceptions, was shared. A write that began just afterwards could then have been in the pin.
- A task that ran through the restore of a backup exited with 0, though its confirmed frames may have been lost. Any recovery now fails the running tasks.
- A recovery deleted the pins of removed directories, and counted them as lost snapshots, so a flawless restore looked like a loss. It now keeps every whole pin, and counts none.
