# After `clients reset`, a program that has lost its lock goes on as if it had it

**State** Partly fixed.

**Found by** developers (models), who had recorded it as a limit. An independent review (a model) judged that it has a fix.

**Seen** A daemon held a lock when its mount was fenced. After the reset it changed the tree, though another machine could hold that lock by then. A shell of an unusual name also [counts as told of a loss](bug-mount-shells-close-counts-as-a-report.md) by its own `close`.

**Cause** A reset ends the refusal of changes for all of the mount.

**Fix** The mount finds the processes that have the file open. It refuses their changes, and their descendants', until the lock has been let go (`internal/mount/lost_locks.go`).
Going by the caller of `flock` would miss a shell, for which `flock(1)` takes the lock and exits.

**What is left** A mount in a container cannot tell the holder's changes from others'. It could only refuse them all, and then a reset would not free it, against O8. Its user is no sign either, since daemons change theirs after locking.

**Test** `TestAResetLetsNoProgramGoOnWithoutItsLock`. `TestAResetLetsNoUnseenProgramGoOnWithoutItsLock` is expected to fail.

**Cost** A process that only had the file open is refused too. Until the holder lets go, each change reads its caller's ancestors in procfs.
