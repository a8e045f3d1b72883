# A counter in a mapping lost half of its increments under a lock

**State** Fixed.

**Breaks** S9.

**Seen** Two mounts took turns to lock a file, raise a counter in its mapping, and unlock. 100 increments gave 50, with no error.

**Cause** The unlock was committed while the write was still in the kernel's page.

**Fix** An unlock, a downgrade, and a close or release that ends a lock first wait for all mapped writes of their user (`internal/mount/lock.go`).
A close does so even if its caller is being killed, since no later request would end that owner's locks.
A release is answered at once, and its locks end afterwards. Releases and write-backs share 128 places in the kernel's queue, so releases that waited could keep the write-backs out.

**Test** `TestTheNextHolderOfALockSeesAllThatTheLastOneWrote` and `TestALockThatEndsByAnExitGuardsAMappedCounter` in `internal/lab/e2e/mounts`. All nine cases fail without this fix and [the next holder's](bug-lock-file-stale-read.md).
