# A rename that meets the start of a write makes a snapshot wait for a paused client

**State** Fixed.

**Found by** An independent tester of the mount (a model), at ebf2288e.

**Seen** A paused mount had a file's lease. On another, a write began just after a rename had looked the file up. The rename waited for the whole pause with its directory locked, and so did a snapshot there.

**Cause** A lookup gave a stand-in only if a write was waiting already.

**Fix** A rename, an `unlink` or a `link` gets a stand-in whenever another client has the file's lease.

**Cost** After such a rename, `/proc` calls the file deleted for programs on this machine that have it open, as it does after another mount's rename.

**What is left** The wait can still happen if the mount cannot trace the call, or if the other client takes the lease and stops between the lookup and the kernel's locking of the file.
A stand-in for every such call would end that, but would make each rename unmount a file that is a mount point, where it must give EBUSY.

**Test** `TestARenameWaitsForNoWriteThatBeginsAfterItsLookups` and `TestRandomRacesOfNamesAndWrites`. Both fail on ebf2288e.
