# The calls of a small file

## The problem

`tar -x` took 2.4 times as long as on CephFS. We counted what one file costs, four directories deep, from `mount --trace` and the mount's metrics,
over 200 files. Every file that is written also takes three calls to stores, and one that tells of its last close.

| | FUSE requests | Commits | Reads at a shard, with leases | Reads without (as a VM then ran) | Commits now | Reads now, with leases |
|---|--:|--:|--:|--:|--:|--:|
| A save by rename | 36 | 3 | 3 | 43 | 3 | 0.1 |
| A rewrite | 15 | 2 | 1.5 | 14 | 2 | 0.1 |
| Those two, beside another mount | 36, 15 | 3, 2 | 3, 1 | 43, 14 | 3, 2 | 3, 1 |
| `tar -x`, as root | 16 | 5 | 1 | 7 | 4 | 0.1 |
| `rsync -a` | 37 | 6 | 10 | 23 | 6 | 0.4 |
| `rm -r` | 5.5 | 1 | 1 | 3 | 1 | 0.1 |

The reads that are left are those of the first twenty files. A VM now makes one round trip for each system call.

## What changed

**A client keeps its leases through a run of its own changes** (`client/internal/metacache/kept.go`). The shard only leaves that one holder out of
the recall. All else is in the client, and when in doubt it drops the lease, which the shard need not know.
[We had feared](read-leases.md) a rule for every race. It took six, and each has a planted bug.

We first kept leases through every change. `TestPausedWriterDelaysNoRollbackAndGetsAnError` then failed: a node that had saved one frame and was paused
held up the next change to its shot for 0.5 s. So a lone save gives its lease up, as before. Leases without a term hold up nobody, and are always kept.

**`futimens` gives up the write lease.** The close that follows had nothing to confirm, but its release was a commit, and the next create waited behind it.

**Writes that pile up on several shards are [joined](sync.md#joined-steps).**

## Each alone

On a quiet machine with 32 cores, three runs in turn, before commits themselves got quicker. One took about 1.4 ms. The columns "without" undo one change.

| ms | 5a6ff27 | Now | Without kept leases | Without the early release |
|---|---|---|---|---|
| `tar -x`, 500 files | 4,062, 5,074, 4,373 | 3,809, 4,818, 3,826 | 4,095, 4,932, 4,059 | 4,027, 5,096, 4,494 |
| `rsync -a` | 8,655, 9,605, 7,840 | 6,847, 7,110, 6,191 | 8,614, 9,445, 9,381 | |
| `rm -r` | 1,160, 1,315, 1,146 | 856, 1,087, 991 | 1,056, 1,165, 1,281 | |
| 1 MiB by rename, p50 | 13.8, 14.6, 11.2 | 9.9, 12.3, 9.7 | 12.8, 12.8, 12.2 | |

What is left of `tar` is four commits and one staging in a row, since the create, `futimens`, `fchown` and `fchmod` must each be confirmed.
That is its roofline under the promises, so any further gain must come from the commit itself.

## Not built

| Idea | The most that it gains | Why not |
|---|---|---|
| No lookup before a create, beside other mounts | 1 read | The kernel does not say what a lookup is for, and procfs does not show which step of the path it is. A false "absent" becomes ENOENT in the middle of a path, or EACCES for a caller who may write the file and not create it. No further request comes that could mend either. [An earlier version](no-names-in-the-kernel.md) guessed, and was wrong. |
| No lookup of a rename's target | 1 read | The kernel would miss the file that is replaced: its links, its watches and a sandbox's rules. |
| A lease on the name of a file that a mount has just made | 1 read | Every paused saver would be a holder again. |
| Word of the last close rides on the next commit | With no such call at all, `tar` took 3,586, 4,365 and 4,935 ms | It must wait for that commit, and meanwhile another client's snapshot calls the file unfinished. |
| No commit for a `chown` or `chmod` that changes nothing | 1 commit of 4, or of 6 | It does change the ctime. |
| Bytes of a small file inside its commit | 1 round trip of 5 | A second kind of object for reservations, `fsck`, backups and every reader, and tables three times as large. |
| The driver of a `mkdir` reads its own shard without a call | 2 reads for each directory, under 1% of `tar` | Too little. |
| Cheaper applying of commands | 12 to 15% of the metas' CPU in `tar` | The profile is flat. Syncs, sockets and waking threads take the rest, so only fewer commits help. |
