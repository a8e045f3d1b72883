# After a rollback, two machines hold a lock whose file was made again

**State** Open.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A job held `shot/.lock`, which had been removed and made again since the snapshot. After a rollback another machine got the lock too, and the first had no error. ced2b657 does the same.

**Cause** A copy [shares the locks](bug-core-rollback-lets-a-second-holder-take-a-lock.md) of the snapshot's inode, and not those of an unrelated one whose name it takes.
By reading, the same goes for an earlier rollback's copy that is not under the original's name in the original's directory, or whose directory is on another shard.

**Fix** None has been tried. The rollback's plan could name the file that each copy displaces. That covers only two files on one shard.

**Test** `internal/lab/e2e/reproducers/testdata/fix-rollback-frees-a-remade-lock-file/run`, marked as expected to fail.
