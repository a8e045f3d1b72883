# A mount that was not fenced lost its open files that had no name

**State** Fixed.

**Seen** In the simulation, a mount reached the timeline but not a shard for 45 s. It kept its session, but its fsynced scratch file and a removed texture gave ESTALE.

**Cause** The shard's leader took 33 s of silence for a fence, in three places: for pins, for files opened under a read lease, and for sessions that a new leader had not heard from.

**Fix** All three now last until the session has ended in the shard's own state. An idle session has no reason to report to a new leader, and must neither hold up the reaping nor be fenced.
So after 5 s the leader has the timeline call on it, in the answer to its heartbeat (`internal/meta/shard/open_files_ask.go`). One that keeps orphans waiting for 90 s, outages apart, is fenced.

**Test** `TestOpenRemovedFilesOutliveASplitThatFencesNobody` and its neighbours in `client/orphans_test.go`. The first two fail with the old limits. The original reproducer failed before, and passes now.

**Cost** A session that cannot reach a shard delays the freeing of that shard's removed files by up to 90 s, where it was 33, and is then fenced. A full table of read leases forgets only sessions that have left the shard. Wire 4.

**Attack** A second reader reran the reproducer, which passes, and tried to have an honest mount fenced, with read leases and without. Outages of the timeline
(`TestAnOutageOfTheTimelineCountsAgainstNoSessionThatOwesAReport`), restarts of all metas and cuts of 20 s among constant removals fenced nobody. A mount that owes a report, and reaches the timeline
but not a working shard, is fenced between 85 and 100 s, as intended. That is later than P5's 30 s, and docs/semantics.md now says so.
