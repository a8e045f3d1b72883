# A recovery that repeated a rollback took later saves out of the live tree

**State** Fixed.

**Kind** Lost data.

**Breaks** B14, O21, S35.

**Found by** The developers listed it as a cost of [the repeat](bug-raft-half-done-rollback-is-served.md). An independent reviewer (a model) judged that it has a fix.

**Seen** In the simulation. A shot on two crews was rolled back, and worked on. One crew went back to before the rollback, and the recovery took back the work on the other too.
If the old disks were a mistake, the right ones made the next recovery take back the rest. The saves were then only in `before-recovery-` snapshots, of which `status` named only the latest.

**Cause** The repeat was an ordinary rollback of the whole target.

**Fix** The timeline tells the repeat which shards have their part, of the rollback or of any earlier repeat of it. The repeat then looks at what differs (`internal/meta/timeline/restore/repeat.go`):

| What it finds | What it does |
|---|---|
| No difference ties a shard that has its part to one that lacks it | Changes only those that lack it. They have no later saves. |
| Some difference does, as when a subdirectory came back as a copy, and nothing was saved since | Repeats all of it, as before. |
| Some difference does, and something was saved since | Is refused, so the target is renamed `NAME.half-done-ERA` with all that it has. |

To spare each inode that was written later would need the order of changes across shards, and the mend rewrites inodes too. A shard's trace says exactly whether it has its part.
To set the target aside after any later save would have been simpler, but would take a shot's path away in the commonest case.

A test for this found a sibling. Two crews lost a rollback and went on, and then one got its right disks back. All positions were above the rollback's end, so it counted as whole, and half was served.
Where shards come from different eras, the recovery now also looks for a trace that a shard with a part lacks (`internal/meta/timeline/torn_histories.go`). Such a shard may have later saves, which their change times tell.

**Test** `internal/lab/sim/later_saves_test.go`. Each failed without the fix.

**Cost** More targets are set aside. At format level 2 every torn rollback is, since a leader of the last release might finish the repeat in the old way.
A repeat of the whole target brings back a file that was deleted since.
