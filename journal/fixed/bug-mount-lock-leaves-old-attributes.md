# After a lock, `fstat` showed a removed file as linked

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** With read leases, a mount kept a spool file open and had its write lease. Another changed its mode and removed it under a lock. After taking that lock, `fstat` showed neither for up to a second.

**Cause** A lock left the records of files under a write lease alone. That lease keeps others from the bytes, but not from links, modes or owners.

**Fix** A lock puts every open file in doubt (`doubtOpenFilesLocked` in `client/locks.go`).

**Test** `TestALockBringsEveryOpenFileUpToDate` fails without it.

**Cost** As for [the size](bug-mount-lock-leaves-other-files-old-size.md).
