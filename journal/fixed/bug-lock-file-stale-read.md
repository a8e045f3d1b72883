# A counter lost half of its increments under a separate lock file

**State** Fixed.

**Breaks** S9.

**Seen** Two mounts kept a data file open, and guarded it with a lock on another file. 100 increments, each with `fsync`, gave 50.

**Cause** A new lock refreshed only the locked file. Other open files could be a second behind, and their mappings any time.

**Fix** A new lock expires the records of all open files, except those whose write lease the mount holds. Before it returns, the mount drops the outdated pages of every open file.

**Test** `TestTheNextHolderOfALockSeesAllThatTheLastOneWrote` in `internal/lab/e2e/mounts` fails without the fix.

**Cost** A lock asks about each open live file that has pages in the kernel, 32 at a time, unless a read lease covers it. Other open files ask at their next use.
