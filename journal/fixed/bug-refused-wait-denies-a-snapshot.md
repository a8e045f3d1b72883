# A snapshot that had been taken could be answered with EBUSY

**State** Fixed.

**Kind** Wrong answers.

**Breaks** S4.

**Seen** By reading. It needs a change of the timeline's leader just after the snapshot, and a session and a credential that have both used up their waits for writers at the new one.

**Cause** The [bound on those waits](bug-security-sessions-fill-every-meta.md) gave a final error that did not go through the log, so a ticket could have two answers.

**Fix** The request is turned away for now, and the client repeats it. The session's own 16 waits are forgotten a minute after their deadlines, whatever its fellows do.
Each repeat asks for the whole `--flush` time, as a rollback's does. The client cannot know which of its requests reached a writer, and a leader keeps a ticket's first deadline anyway.

**Test** `TestACredentialHasAShareOfWaitsForWriters` in `internal/meta/timeline` demanded EBUSY. It now demands an error that passes, at the same bound, and fails without the fix.
`TestASnapshotThatWasTurnedAwayStillAsksTheWriters` in `client` fails if the repeats count the time down. Its network turns the request away, as a full budget would.

**Cost** Such a snapshot waits until there is room, up to about 2 minutes, and a rollback for 4 minutes, where they failed at once.
A new leader of the timeline begins the wait for writers afresh, so each change of leader can add the `--flush` time, if a writer does not answer.

**Attack** By reading, the ticket now has one answer. A snapshot's repeats counted its `--flush` time down, so one that was turned away for all of that time was taken without asking the writers.
A commit of 3.5 s missed a snapshot with `--flush 4s`. The countdown is gone.
A second reader attacked that change. With no shard answering the request to flush, `--flush 20s` took 20 s, or 21 s when the client was paused for 6 s across the end, and `--flush 5m` took the minute that a leader allows. The help had not named that minute, and now does.
By reading, a deadline is forgotten only a minute after it has passed, so only a repeat that comes later than that waits again. The fault tests do not use `--flush` for snapshots.
The wait has no bound while a writer stays stuck and no leader of the timeline lasts for the `--flush` time. It ends under the first that does, and gives no wrong answer. Changes of leader were not run.
