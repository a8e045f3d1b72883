# A fenced client went on writing under a lock that it had lost, and replaced the next holder's work

**State** Fixed.

**Seen** Two jobs added to a list under `flock(1)`. The first was paused until the second had the lock. It woke, renamed its old list over the new one, and ended with status 0.

**Cause** The loss of a lock failed only its descriptor, which the holder of a lock file never uses again.

**Fix** A lost lock makes the mount stuck until its owner lets go: by an unlock, which gives EIO, a close or an exit. That needs no reset, since every change under the lost lock was refused.
An error on the descriptor is not enough, because the program would clean up in the belief that it has the lock. `realmfs clients` names the file.

A writer without a lock that has had EIO may still remove its frame by name, though another node has finished it. That is a new call by a program that has been told, and is not changed.

**Test** `TestAFenceThatLosesALockStopsAllChangesUntilItsOwnerLetsGo` in `client/locks_test.go`, which fails when a lost lock holds nothing up; `TestAFencedLockHolderChangesNothing` in `internal/lab/e2e/mounts/fence_test.go`. The original reproducer failed before, and passes now.

**Cost** Availability: after a fence, a daemon that keeps a lock for ever stops its mount's changes until it is restarted or the mount is reset.

**Attack** A second reader reran the reproducer, which passes, and read the paths for a grant, an unlock and a close that are under way at the fence. Nothing was found.
