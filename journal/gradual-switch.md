# Readers during a long rollback

**The problem.** A rollback builds its copies out of sight, and then switches names. Readers of its tree waited for the whole switch, and so did snapshots of all that is above it.
With 100,000 names that is 10 s, in which a supervisor's `ls` hangs and the root's schedule stands still. The target is 1 s, at any size.

**The limit.** The switch is three edits for each name, which a shard applies one after the other, at about 30 µs each. No tuning of that reaches the target at every size.
Either the switch must become one step, or nobody may wait for it.

## Options

| | Verdict |
|---|---|
| Build a whole new tree, and switch one entry | The tree's directories would get new inodes. Its own snapshots, quotas and working directories hang on the old ones, and unchanged files would have to move. |
| Make links before the switch, and remove them after it | A third of the time, and still in proportion. Snapshots in between would hold inodes that have a parent and no entry. |
| Read the undo snapshot meanwhile | It lacks late writes that readers may have seen, and its records do not say who has a file open. |
| **The leader freezes its state as the switch begins, and reads from that** | Kept (`shard/gradual.go`). Freezing costs nothing, and the tree cannot change anyway. |

## What it took besides

- **One more event.** Shards hear of the end at different times. While all waited, that did no harm. Now one would show the old state after another had shown the new. So an event first
  closes the switch, and the end follows once every shard has applied that.
- **Changes tell too.** An `unlink` of a name that is already cleared gave ENOENT, while `ls` still showed it. In a gradual switch a change gets EBUSY before it is planned.
- **Orphans.** A reader can open a file that lost its name 10 s ago. So the shards of a gradual switch reap nothing until it has been over for an orphan's grace.
- **What can still change.** A late commit can change a file that was being written, and the target can be moved. Those readers wait as before. So do all if a file with a name outside changes its count of links,
  since that name would show it, and if the target is one name in a directory, which stays live.
- A new leader has no frozen state, and has readers wait. Freezing on every replica would cure that, but followers' states can be replaced under it.

Switches of under 512 edits are as they were.

## Figures

100,000 replaced files in one directory, with the whole cluster on four cores of a busy machine, and a call every 0.1 s:

| | Longest wait |
|---|--:|
| A lookup in the directory | 41 ms, where it was the whole switch |
| A snapshot of the root | **10.2 s, as before** |

The seeded simulations passed with every rollback made gradual: 40 seeds of `TestRestores`, 24 of `TestFaults`, and 28 of four others.
`TestLargeScale` keeps doing that in CI.

## Snapshots still wait

This half of the target is **missed**: a snapshot or a pin of a directory above the target waits about 0.1 ms for each name. A snapshot is the records at a position, so one in the middle would hold half of the edits.

Tuning has little to give. In a profile of 60,000 names a replica applied the switch in 49 µs a name, mostly in three searches of Pebble: the entry, the old inode and the copy. The rest of the 0.1 ms is the commits between, and the leader's own reading of those inodes.
Sending commands ahead and searching in order might halve the wait. It would still grow with the size.

The way to go is to **stamp the switch's records with a position in the future**, F, to which the timeline skips when the switch ends. Every snapshot up to F then has the state before, and need not wait.
It was not built, since it changes the format of every shard, and a mistake would damage a snapshot in silence. Reading the code showed what it must deal with:

- An old version is kept only if a snapshot holds it *now*. One that was written after the undo snapshot, by a late commit or a close, would be dropped, and a later snapshot before F would lack it.
- Such a write may also come after the edit, and meet a record that was born in its future. Its objects would need that stamp too, without the rest of its commit getting it.
- A diff looks under the snapshots from its own on. Those records are filed under an older one, so that needs its reach set to F.
- A pin that is taken after the last edit would count as unchanged.
- Moves of directories are events, and are stamped by their own positions. And a recovery's era must begin above F.

Stamping with the position at which the switch *began* is simpler, and lets `mkdir` return at once. But the rollback has then taken effect, so all readers must wait again.
