# After `clients reset`, a program that has lost its lock goes on as if it had it

**State** Fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A daemon held a lock when its mount was fenced. After the reset it changed the tree, though another machine could hold that lock by then. A shell of an unusual name also [counts as told of a loss](bug-mount-shells-close-counts-as-a-report.md) by its own `close`.

**Cause** A reset ends the refusal of changes for all of the mount.

**Fix** The mount finds the processes that have the file open. It refuses their changes, and their descendants', until the lock has been let go (`internal/mount/lost_locks.go`).
Going by the caller of `flock` would miss a shell, for which `flock(1)` takes the lock and exits.

A mount in a container [asks the host's procfs](../asking-about-hidden-callers.md), and lets a change pass only if its caller cannot be one of them.

**What was left** Without that procfs it refuses all changes until the lock is let go, and logs why. A request then has only a user and a group, which daemons change after locking. So S15 and O8 cannot both hold there, and S15 wins.

**Cost** A process that only had the file open is refused too. Until the holder lets go, each change reads its caller's ancestors in procfs, and in a container a file for each of the host's threads.

## How it ended

A mount now [refuses callers outside its pid namespace](../one-way-to-see-callers.md), so the modes above are gone. The mount tells the holder from others by their processes.

**Test** `TestAResetLetsNoProgramGoOnWithoutItsLock` and `TestAResetLetsNoOrphanGoOnWithoutItsLock`. `TestMounts/unseen-callers` has the refusal.

**Second fix** A second reader (a model) found that the safe side had gone with those modes. A user's mount may not look at the descriptors of a program that forbids dumps, and such a holder went on.
Such a caller is now refused until the lock is let go, and so is everybody if that mount finds no holder. `TestAResetLetsNoProgramGoOnThatHidesItsDescriptors` fails without that.
