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
