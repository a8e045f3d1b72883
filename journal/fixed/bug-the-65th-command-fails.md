# A user's 65th rollback, clone or diff on a mount failed

**State** Fixed.

**Found by** An independent tester of overload (a model).

**Seen** 7 of 300 parallel `snapshot rollback` on a real mount gave "resource temporarily unavailable", though further ones are said to wait.

**Cause** The command passed on the mount's EAGAIN.

**Fix** It asks again five times a second.

**Test** `TestACommandWaitsForAFreeFolder` in `internal/mount/control`. All 300 then succeeded on a real mount.

**Cost** None.

**Its tester** (a model) ran 520 parallel commands, and found nothing.
