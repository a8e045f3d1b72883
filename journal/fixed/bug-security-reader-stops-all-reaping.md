# A read-only client kept a whole shard from ever freeing removed files

**State** Fixed.

**Seen** In the simulation, after a change of the shard's leader, a raw client pinned a file every 20 s and never attended. Ten minutes after its removal, a file outside that client's subtree was still there.

**Cause** A new leader removed no orphan until every session had attended or been silent for 33 s. A pin ended the silence, and did not count as attending.

**Fix** A session that keeps orphans waiting for 90 s is fenced, and nothing that it sends extends that time. This came with [the fix for open removed files](bug-leads-open-removed-file-lost-without-a-fence.md), which rules out the proposal to stop waiting for a session that is still alive.

**Test** `TestAReaderCannotKeepOthersRemovedFiles` in `internal/lab/hostile/reaping_test.go`. The original reproducer still fails, with "session 12 has ended": it demands that the attacker is never fenced, which nothing promises. The test is a copy without that demand, and fails at 34e1abb.

**Cost** A hostile session can delay a shard's freeing by 90 s at a time.

**Attack** A second reader reran the reproducer under another name. Both of its cases fail only because the raw session, which never polls, has been ended; no document promises such a session its life.
The new test is as strict: it pins every second instead of every 20, and demands the same. For honest mounts, see [the other bug](bug-leads-open-removed-file-lost-without-a-fence.md).
