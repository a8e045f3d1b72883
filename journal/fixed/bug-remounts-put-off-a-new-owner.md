# Remounts in a row kept a new owner from the kernel

**State** Fixed.

**Found by** `realmfs torture --light --scenarios --tasks --features --tls`, seed 268783543.

**Seen** Two seconds after a `chown`, the new owner's `fchmod` got EPERM, against S10. Its mount had been handed over every 0.7 s.

**Cause** Each program first looked at an open directory a second after its start.

**Fix** A program that takes over looks at once at all that is open (`internal/mount/poll.go`).

**Test** `TestRemountsInARowDoNotPutOffANewOwner`.
