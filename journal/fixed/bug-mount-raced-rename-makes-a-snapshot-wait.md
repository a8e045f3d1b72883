# A rename that meets the start of a write makes a snapshot wait for a paused client

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** A paused mount had a file's lease. On another, a write began just after a rename had looked the file up. The rename waited for the whole pause with its directory locked, and so did a snapshot there.

**Cause** A lookup gave a stand-in only if a write was waiting already.

**Fix** If this mount has the file open for writing and another has its lease, the lookup of a rename, an `unlink` or a `link` asks for that lease, as the write would, and gives it up at once.
It then gives a stand-in only if the holder does not answer. The first fix gave one without asking, and [broke plain use](bug-mount3-own-rename-of-a-shared-log-is-unseen.md).

**Cost** Such a call makes the other writer commit, and waits for that, or 200 ms at most.

**What is left** The wait can still happen if the mount cannot trace the call. It can also happen if, between the lookup and the kernel's locking of the file,
the other client takes the lease and stops, or a program here first opens the file or truncates it by its path.
A stand-in for every such call would end that, but would make each rename unmount a file that is a mount point, where it must give EBUSY.

**Test** `TestARenameWaitsForNoWriteThatBeginsAfterItsLookups` and `TestRandomRacesOfNamesAndWrites`. Both fail on ebf2288e.
