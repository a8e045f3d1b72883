# An unlock hung for ever if a fence came while it saved mapped pages

**State** Fixed.

**Found by** [A check of the rules on pages](../check-of-pages-and-callers.md) (a model), once in ten fences under load. bd3f0ca6 has the same code.

**Seen** `flock(LOCK_UN)` had not returned after three minutes, though the mount had a new session.

**Cause** An unlock first gives up the leases that others have wanted, and waits for their pages. If the session ended meanwhile, it went into that session's log, which nothing empties any more.

**Fix** It looks at the session after that wait, and reports the lost lock with EIO.

**Test** `TestAnUnlockReportsAFenceThatComesWhileItReclaimsPages`.
