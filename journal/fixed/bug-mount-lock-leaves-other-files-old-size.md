# After a lock, another open file kept its old size

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** A file was open and mapped, but no page had been touched. Another mount lengthened it under a lock file. After taking that lock, a store beyond the old end was lost in spite of `msync`, a load got SIGBUS, and `sendfile` ended early.

**Cause** A lock refreshed only the open files that might have pages. The kernel uses the size of the others too.

**Fix** A lock refreshes every open file (`refreshOtherFiles` in `internal/mount/lock.go`).

**Test** `TestALockBringsEveryOpenFileUpToDate` fails without it.

**Cost** Each lock takes a round trip for each open file that no read lease covers, 32 at a time.
