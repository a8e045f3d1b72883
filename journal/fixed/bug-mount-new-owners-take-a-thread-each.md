# A `chown` of many open files took a thread of the mount for each

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** A process that could read asynchronously had 3,000 files open, and another mount gave them away. The mount kept 1,379 threads. Go ends a process that has 10,000, which was not tried.

**Cause** It came with [the mount's own `stat`](../limits/bug-former-owner-can-chmod.md), which began for all such files at once.

**Fix** They take turns (`internal/mount/owner.go`).

**Test** `TestManyNewOwnersTakeFewThreads` in `internal/lab/e2e/mounts/owner_test.go`, which fails without the fix.

**Cost** A `stat` that waits puts off the other files' new owners.

**Attack** A second reader only read it, and ran its test. Each node has at most one goroutine in line, no request waits for the turn, and a push that the check in turn skips is begun again by the next poll.
