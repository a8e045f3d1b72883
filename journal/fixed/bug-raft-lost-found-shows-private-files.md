# A forced recovery showed the contents of private directories to every user

**State** Fixed.

**Seen** On real processes. User 2001 made a directory of mode 700, with ordinary files and directories below it. After a recovery that lost
that directory, user 2002 read `/lost+found.21506.a/script`.

**Cause** Each nameless inode was linked straight into the top directory with its own mode, so its lost ancestors no longer guarded it.

**Fix** A recovery makes a directory `/lost+found.ERA`, of mode 700 and root's, and puts what it finds there. The found inodes keep their modes and owners.
The directory's number comes from the era, so a new leader finds it again, and one that a user has made under that name is never taken for it.

**Test** `TestShardThatIsForcedBackPastForgottenEventsServesAgain` in `internal/lab/sim/recovery_test.go` now checks that directory, and fails
without the fix. The reproducer passes.

**Cost** Owners need root to get their found files back.

**Attack** A second reader read how the directory is made on a second try, and when a user has taken its name, and found nothing. A repeated rollback of the top
directory would move it into that rollback's snapshot, with its mode. The reproducer passed again.
