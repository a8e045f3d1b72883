# Two programs held one exclusive open file description lock at the same time

**State** Fixed.

**Seen** With a mapping on the first descriptor, another mount got the held lock in 30 of 30 rounds.

**Cause** That of [the flock](bug-mount-flock-dropped-by-earlier-close.md). But FUSE does not tell these locks from a process's, whose owner spans handles.

**Fix** The client records each locked range with the handle through which it was last taken (`client/lockranges.go`). A close unlocks only what no other handle of that owner has. While the owner has a request in the log, the close waits for its outcome. The old handle's mapped stores are in the log before its release begins, so they precede any unlock.

**Test** `TestACloseLeavesWhatItsOwnerHasLockedAgainThroughAnotherHandle` and `TestACloseLeavesALockThatIsStillInTheLog` in `client/locks_test.go`, which fail when a close unlocks all of an owner; `TestMounts/an_OFD_lock_outlasts_the_close_of_an_earlier_descriptor`. The original reproducer failed before, and passes now.

**Cost** A lock request takes time in proportion to the separate ranges that the mount holds on the file.

**Attack** A second reader reran the reproducer, which passes. In 150 rounds, one owner locked and unlocked random ranges through two handles. After the close of the first,
another client always found exactly the second's ranges locked.
