# A snapshot that had been taken could be answered with EBUSY

**State** Partly fixed.

**Kind** Wrong answers.

**Breaks** S4.

**Seen** By reading. It needs a change of the timeline's leader just after the snapshot, and a session and a credential that have both used up their waits for writers at the new one.

**Cause** The [bound on those waits](bug-security-sessions-fill-every-meta.md) gave a final error that did not go through the log, so a ticket could have two answers.

**Fix** The request is turned away for now, and the client repeats it. The session's own 16 waits are forgotten 2 minutes after their deadlines, whatever its fellows do.

**Test** `TestACredentialHasAShareOfWaitsForWriters` in `internal/timeline` demanded EBUSY. It now demands an error that passes, at the same bound, and fails without the fix.
`TestASnapshotThatWasTurnedAwayStillAsksTheWriters` in `client` shows what remains, and is expected to fail. Its network turns the request away, as a full budget would. Without that it passes.

**Cost** Such a snapshot can wait for its `--flush` time and 4 s more, and a rollback for 4 minutes, where they failed at once.

**Known issue** A snapshot that the servers turn away for all of its `--flush` time is taken without asking the writers. They then have up to 3 s less to get their unconfirmed writes in. Give `--flush` 3 s more than they need.

**Attack** By reading, the ticket now has one answer. A snapshot's repeats count its `--flush` time down, so one that is turned away for all of that time is taken without asking the writers.
That takes at least 4 s, and a writer starts to commit within 3 s unasked. So it has up to 3 s less than was asked for, and a commit of 3.5 s misses a snapshot with `--flush 4s`. No fix was tried.
