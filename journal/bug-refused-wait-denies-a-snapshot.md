# A snapshot that had been taken could be answered with EBUSY

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading. It needs a change of the timeline's leader just after the snapshot, and a session and a credential that have both used up their waits for writers at the new one.

**Cause** The [bound on those waits](bug-security-sessions-fill-every-meta.md) gave a final error that did not go through the log, so a ticket could have two answers.

**Fix** The request is turned away for now, and the client repeats it. The session's own 16 waits are over within 2 minutes, whatever its fellows do.

**Test** `TestACredentialHasAShareOfWaitsForWriters` in `internal/timeline` demanded EBUSY. It now demands an error that passes, at the same bound, and fails without the fix.

**Cost** Such a request can wait for 2 minutes, where it failed at once.

**Attack** Not yet.
