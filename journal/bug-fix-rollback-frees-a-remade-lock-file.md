# After a rollback, two machines hold a lock whose file was made again

**State** Partly fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A job held `shot/.lock`, which had been removed and made again since the snapshot. After a rollback another machine got the lock too, and the first had no error. ced2b657 does the same.

**Cause** A copy [shares the locks](bug-core-rollback-lets-a-second-holder-take-a-lock.md) of the snapshot's inode, and not those of an unrelated one whose name it takes.
By reading, the same goes for an earlier rollback's copy that is not under the original's name in the original's directory, or whose directory is on another shard.

**Fix** From level 3 on, the rollback's plan names the file whose path each copy takes, and the copy shares that one's locks if it is new since the snapshot and has one name.

**What is left** An original that was only renamed comes back itself, and has locks of its own. Two files on different shards cannot share a record.

**Why that may be no bug** No second reader has checked this. The rollback does what `mv .lock.old .lock` does, and on ext4 that lets a second program in too: the holder keeps its lock, on a file that has lost its name.
Nor can the two files share a record. Each may have an exclusive holder before the rollback, and S38 lets neither lose its lock. Where the snapshot has no lock file at all, the next program makes a new one, which no rollback can tie to the old.

**Test** `TestARollbackKeepsTheLockOfAFileThatWasMadeAgain`. The reproducer in `internal/lab/e2e/reproducers/testdata` now renames the first file, and is expected to fail. The one that removes it is in `fixed` there.

**A second reader** (a model) ran the renamed case on ext4, and agrees for that one. The argument does not cover a former file that was removed.
