# When a mount was stopped, close gave EINTR for data that was then lost

**State** Fixed.

**Seen** The mount got SIGTERM while a `close` waited for paused stores. musl turned the EINTR into success, and the file was empty.

**Cause** The end of the mount ends every request's context, which the client calls EINTR.

**Fix** A FLUSH is never answered with EINTR, whatever ended its wait, and the end of the mount gives no call EINTR. Both give EIO.

**Test** `TestACloseThatTheEndOfTheMountCutsShortGivesNoEINTR` in `internal/lab/e2e/mounts/fence_test.go`, which fails without the fix. The original reproducer failed before, and passes now.

**Cost** Such a `close` fails although the mount's last commit may still save its data.

**Attack** A second reader reran the reproducer, which passes, and read the change. Nothing was found.
