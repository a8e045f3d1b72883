# After a reset on a busy host, a new program was refused as the holder of a lost lock

**State** Fixed.

**Found by** a developer (a model) who repeated the tests on busy cores. `TestAResetLetsNoOrphanGoOnWithoutItsLock` failed in its container, in 1 of 8 runs of its package under the race detector.

**Seen** After `clients reset`, a shell that had nothing to do with the lock's holder opened the lock file, and its `mkdir` got EIO. Beside 200 programs of the same user that waited for another mount, that happened in 5 of 8 runs.

**Cause** A process that has the file open when the mount first meets it counts as [a holder's orphan](bug-lock-holder-goes-on-after-a-reset.md). So the mount notes each opener as a stranger during its open.
Beyond 128 strangers it forgot all that did not have the file open, the opener too. A mount in a container [asks about every thread that could be the caller](../asking-about-hidden-callers.md), so one open could reach that number.

**Fix** A stranger is kept while one of its threads is runnable or waits for FUSE (`mayGetFile` in `internal/mount/caller/family.go`). Beside the same 200 programs, 12 of 12 runs passed.

**Test** `TestAStrangerIsNotForgottenDuringItsOpen`.

**Cost** Until a lost lock is let go, the mount keeps a descriptor for each such process.
