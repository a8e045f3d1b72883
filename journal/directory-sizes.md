# The sizes of directories

## The problem

Nothing but a walk told where the space was. Quotas were [counted in the leader's memory](quotas.md), from all of a shard's inodes: at each new leader, each new quota,
and each move across a quota's edge, which is what a publish does. That took 1.1 to 1.3 s for half a million inodes, and a new leader allowed too much meanwhile.
A deleted file in two snapshots counted for neither.

## Who keeps the sums

Every shard has the whole tree, so each can sum its own inodes for every directory. The older entry rejected totals in directories because a save would write to other shards. That was the wrong guess.

| Option | |
|---|---|
| A pending change for each directory, which background commands pass upwards | Reasoned only. One key for a save at any depth. But every answer, and every check of a quota, must add what is pending below, and the backlog needs a bound. |
| **The command changes all ancestors** | Chosen. Changes already wait in memory for up to 2 s before they reach Pebble, so the top directories' keys are overwritten there. A command stores each sum once. An answer reads one key. |

The climbs are not added to a command's counted work, since that would change where old commands end. The leader's scale already weighs each inode's ancestors.

## Hard links

Quotas promise that a file counts once in each that has any of its links, and a walk by `du` does the same. The older entry thought that this makes subtree totals useless for a move.

| Option (only the last was built) | |
|---|---|
| Count a file under its first link | Differs from a walk, and weakens the promise. |
| Keep such files out of the sums, in an index | Every `du` and every new leader reads the index, which grows with each `cp -al`. The old counting would stay, for these files. |
| **Add above each link, and subtract where two ways meet** | Exact with one key. Files with the same directories share a record of those junctions. |

Only the move of a directory that has such links can shift a junction. The shard then checks all its groups in the background, and exact answers wait for that.
It checks all because no index leads from a directory to the groups below it. That is the weak spot: with very many groups and frequent such moves, `du` may wait long. It has not been measured.

## Old disks

A cursor over the inodes is part of the state, and only inodes behind it are in the sums. Without the key it is 0, so old logs replay as they did.
The raise to level 2 counts the first slice, which is all of a new shard, and the leader proposes the rest.

## What snapshots hold

A stored figure would need a change at each trim, and at each clone that names an old version again. So it is worked out on request by the code behind FREES, with other tests for a record:
that all its holders are in a set, or that its file lay below a directory in the snapshot under which it is filed.

## Removing a scheduled shot

A mark in the timeline could stop the schedule for a directory, but it would be left behind by an interrupted command. `purge` needs no state: it empties the directory, deletes its snapshots,
and tries `rmdir` again if the schedule came in between. Files go first, so a removal that fails leaves the snapshots to roll back to.

## Figures

`scripts/measure-du`: a million files in 1,100 directories, with the whole cluster on four cores of a busy machine, at a low priority. Each time includes the start of the program.
`fsck` then found no problem.

| | Five runs, ms |
|---|---|
| `du --summarize` | 26, 26, 26, 28, 27 (with 30,000 files: 32, 26, 23, 23, 22) |
| `du`, with a line for each of 100 shots | 54, 46, 41, 39, 39 |

One run missed the target of 50 ms. The ioctl has room for 28 subdirectories, so that table takes four rounds of calls.

**A save's cost is not settled.** `BenchmarkACommandEightDirectoriesDeep` takes 11 µs on that busy machine. Two commands on three replicas make that about 70 µs of CPU for a save,
without the second decoding of each stored inode. On the quiet machine, `SYSTEMS=new SCALE=0.4 scripts/compare DIR saves plain-burst` gave figures for only one pair of runs of three,
since my command deleted results that the later rounds needed. One pair proves nothing about the target of 1.05 times, and two of its rows are above that.

| ms | Before (bb65462b) | After (4a9dba8e) |
|---|--:|--:|
| A burst's p99 | 21.2 | 20.5 |
| The servers' CPU for one of its saves | 12.6 | 12.5 |
| 24 MiB as EXR | 108 | 105 |
| 1 MiB by rename | 12.2 | 12.9 |
| 16 MiB by 4 KiB | 158 | 185 |
