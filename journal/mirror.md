# A mirror

## The problem

[`realmfs sync`](sync.md) sends one snapshot. A second site needs each in turn, a common snapshot that no schedule lets expire, and somebody to notice a stall.
`realmfs mirror` is that loop around `sync`'s code. The servers have not changed.

## What crossed the link

`sync` counted the bytes that it wrote, and we believed them. The test now restarts the source's mount, and counts what that fetches. The shot has 24 MiB.

| Change | Before | After | By what |
|---|--:|--:|---|
| One aligned MiB in a large file | 2 MiB written | 1 MiB written | The diff no longer takes a large file's first object for stale. |
| The same, in the middle and at the start | 3 and 6 MiB fetched | 1 and 1 | No reading ahead for patches. |
| A rollback of files that were removed or emptied | All of them (by reading the code) | 9,216 bytes | Reading them from the destination's earlier snapshot. |
| The same | 9,216 bytes | 0 | Not opening a small source file, since that preloads it. |
| A rename and a `chmod` | 0 | 0 | |

An unaligned MiB touches two objects, and so sends 2 MiB. The shards do not know which blocks two versions share.

**Reading ahead.** FUSE does not pass `posix_fadvise` on. `O_DIRECT` alone would have slowed programs that stream with it, and reading backwards in small pieces leans on the mount's guesses.
So `O_DIRECT` with `O_RSYNC` now means no reading ahead. A patch then waits a round trip for each MiB, so stretches over 128 MiB read ahead as before. We have not timed this on a long link.

**Rollbacks.** The plan said to compare by versions, which `sync` did. That helps only if no snapshot was sent between the damage and the rollback, and the undo snapshot is just such a one.
A table from versions to copies would be state of our own. Instead the exact diff flags the inodes that a restore has made, size and time suggest an earlier common snapshot,
and the source's diff from that one proves the data equal. Without that proof, the test of look-alikes gets wrong bytes.

## Whose changes are these?

After a crash the destination differs from its last copy. It also does after a failover. The first must be overwritten without an operator, and the second never.

| Option | Verdict |
|---|---|
| Always overwrite | A mirror that starts again after a failover destroys the work done since. |
| Take a snapshot, and overwrite | Nothing is lost, but it pulls the tree from under people, and each crash leaves a half tree for good. |
| A file or an attribute as a marker | It must go before the copy is taken, and a crash can come between. |
| A snapshot as a marker | Chosen. It counts only while it is the newest, so the copy ends it atomically, and so does a failover's rollback. |

It cannot tell of others' changes during a transfer. Comparing the two sides' diffs afterwards would find most, but they name replaced links differently. The marker has since come to [reserve the destination](reserving-a-destination.md).

**Resuming** is `sync`'s whole comparison, which reads a renamed shot once. Rolling back to the marker and applying the diff again would spare that and the walk,
but a transfer longer than the time between crashes would never end.

**A late close.** The kernel sends a file's release in the background, and a snapshot waits only briefly for those that the mount has. A copy could so have a whole frame as unfinished,
and the close would then pass for somebody's change. We found this by reading, and never saw it. A send now lists each directory until its files show as closed.

## Holds

Holds are by user, and root's release takes off everybody's, so a mirror would have unprotected approved snapshots. Named holds would be a change of format.
Instead root may hold and release for another user number, and each mirror derives one from its two paths. A fixed number would let two mirrors release each other's holds.

## Failing back, names and expiry

A copy now has its original's origin, so the common snapshot is found in either direction. Snapshots cannot be renamed, and no deletion is passed on, so a name that is used twice gets a suffix.
Expiry by age alone would drop old approved snapshots, and a delay after the source's deletion needs state. So `--keep` goes by age, and spares what the source still has.

## restic

The first script (6374c5b) gave `--ignore-inode`, which ignores ctimes too. Swap two directories whose frames have equal sizes and times, and the backup has the old bytes: the test shows it.
The script now asks for the diff, and has restic read everything if such a file is in it.

## Under load

Two TLS clusters of three metas and four stores, with supervisors' credentials. A writer saved, renamed, took snapshots and rolled back for 100 s, while a meta or a store of either side was killed 12 times,
and the mirror 12 times. Three of those kills fell in a transfer. `rsync -naHXc` found all 44 snapshots equal. The heavy test interrupts 80 runs, by killing the mirror or either mount.
