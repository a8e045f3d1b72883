# How long a rollback makes snapshots wait

Snapshots of a directory wait while a rollback below it switches names. Each name takes three edits: the copy's link, the entry, and the old file's link.
For 20,000 names those were 940 commands, and the shard rested after each for as long as it had taken.

A command of the switch now takes 256 edits in place of 64, rewrites each directory's inode once, and is followed by no rest. Copies are still built at the old pace.
A new field of the command says so, and the order of the edits is the same, so old logs and unfinished rollbacks are not affected.

20,000 files in 100 directories, on a quiet machine with 32 cores, three runs in turn:

| ms | Before | After |
|---|---|---|
| The longest snapshot of an ancestor | 2,002, 1,623, 1,812 | 765, 670, 691 |
| The rollback | 3,159, 2,633, 2,656 | 2,017, 1,779, 1,769 |
| p90 of small saves beside it | 11, 9, 11 | 21, 19, 17 |

**We wanted 0.3 s, and missed it.** What is left is applying 60,000 edits, at 10 to 25 µs each, and the profile of that is flat. Two designs could go further. Neither was built:

- **Link the copies before the switch, and unlink the old files after it.** That leaves a third of the edits. But snapshots would then hold inodes that have a parent and no name,
  which diffs, quotas, the audit and an abort would all have to know.
- **Stamp the switch with the position at which it began**, so that a snapshot returns at once and its readers wait. Every reader of snapshots would need that wait,
  and a forced recovery could leave half a rollback in a snapshot that had been confirmed.

## A second attempt

`scripts/measure-rollback` puts all 20,000 files in one shot, and so on one shard, and takes a snapshot of the sequence every 20 ms. The wait is then **1.5 to 2.2 s**.
The script behind the first table was not kept, so we do not know why that had less. Its directories may have been on several shards.

We guessed that half of the time lay between the commands: a call, the leader's own reading of each inode, and a commit. Three changes to that are in `13026861`.
They ran in turn on one cluster's data, on a quiet machine with 32 cores. Snapshots piled up, so the second round is slower.

| The longest snapshot, ms | First round | Second round |
|---|---|---|
| As it is | 1,746, 1,537 | 2,244, 2,193 |
| The leader guesses the leases to recall, and reads no inode | 1,742, 1,899 | 1,926, 1,839 |
| That, with commands of 1,024 edits | 1,600, 1,552 | 1,688, 1,518 |
| The guess, with three commands of 256 under way at once | 1,428, 1,394 | ran out of time |

Our guess was wrong. On a busy machine, the profile gives about 1.1 s to applying the edits on one goroutine: 0.5 s for 60,000 first reads from Pebble, and 0.6 s for the rest.
That is the roofline of any design that keeps three edits for each name inside the switch. Larger or overlapping commands would also make the shard's saves wait longer, so none was kept.
Only the second design above can reach 0.3 s. The target holds up to about 3,500 names on a shard, if the time is in proportion.
