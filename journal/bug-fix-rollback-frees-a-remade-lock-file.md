# After a rollback, two machines hold a lock whose file was made again

**State** Open. It was filed as a limit, but a wait or an error may end it. It is fixed for a former file that was removed, and is on the same shard.

**Known issue** Wrong answer, by plain use: After a rollback two machines can hold one lock, if its file was made since the snapshot.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A job held `shot/.lock`, which had been removed and made again since the snapshot. After a rollback another machine got the lock too, and the first had no error. ced2b657 does the same.

**Cause** A copy [shares the locks](fixed/bug-core-rollback-lets-a-second-holder-take-a-lock.md) of the snapshot's inode, and not those of an unrelated one whose name it takes.
By reading, the same goes for an earlier rollback's copy that is not under the original's name in the original's directory, or whose directory is on another shard.

**Fix** From level 3 on, the rollback's plan names the file whose path each copy takes, and the copy shares that one's locks if it is new since the snapshot and has one name.

**What is left** An original that was only renamed comes back itself, and has locks of its own. Two files on different shards cannot share a record.

**Why that may be no bug** The rollback does what `mv .lock.old .lock` does, and on ext4 that lets a second program in too: the holder keeps its lock, on a file that has lost its name.
Nor can the two files share a record. Each may have an exclusive holder before the rollback, and S38 lets neither lose its lock. Where the snapshot has no lock file at all, the next program makes a new one, which no rollback can tie to the old.

**Test** `TestARollbackKeepsTheLockOfAFileThatWasMadeAgain`. The reproducer that removes the first file is in `internal/lab/e2e/reproducers/testdata`.

**A second reader** (a model) ran the renamed case on ext4, and agrees for that one. The argument does not cover a former file that was removed.

## Why the rest is a limit

This is about the former file that was removed, and lies on another shard. A rollback gives the name to another file, which has the snapshot's contents. On ext4, so does every restore that is whole at once:
`rsync`, `tar -x`, and `cp` followed by `mv`. We ran those three there, with `.lock` removed, made again and held. Each time a second `flock -n` succeeded, and the holder wrote on with no error.
Only a plain `cp` onto the held file keeps its lock, and that changes the file in place, beneath its readers. No lock is lost, as S38 promises: the holder keeps it, on a file that has lost its name.

An error was weighed. A rollback could refuse to displace a locked file, but HDF5 and others lock whatever they have open, so one forgotten viewer would block it.
Nor would that be whole: where the snapshot has no such file, the next program makes a new one, on ext4 too.

**Second reader** A model agrees for both. On ext4 a held `.lock` kept a second `flock -n` out, and no longer did after the old file had been put back by `mv`, by `rsync -a`, by `tar -x`, or by `cp` and `mv`.
