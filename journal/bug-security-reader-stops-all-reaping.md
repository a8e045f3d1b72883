# A read-only client keeps a whole shard from ever freeing removed files

**State** Open.

**Kind** Security; deleting no longer frees space, so the cluster fills up.

**Promise** docs/security.md: a client changes nothing outside its subtrees, and a read-only one changes nothing. internal/shard/guests.go: the pins of a session that does not attend last 33 s.

**Needs** A read-only credential, the raw protocol, and one change of the shard's leader while its session lives. One Stat every 30 s keeps it up.

**Seen** In every run, in the simulation. Ten minutes after its removal, a file outside the client's subtree was still there. Without the pin it goes.

**Cause** A new leader removes no orphan until every session has attended or has been silent for 33 s (internal/shard/leader.go:182). But a pin ends the silence (internal/shard/guests.go:113), and does not count as attending. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Give a session that has not reported to this leader a fixed time from the takeover, which nothing extends. Not resetting `silent` for such a session made this reproducer pass. The trap: `tend` then drops its pins too, though those that it has made under this leader should stay.

**Test** `TestAReaderCannotKeepOthersRemovedFiles` in `internal/lab/hostile/reaping_test.go`. It is expected to fail.

**Known issue** A hostile reader can keep a shard from freeing removed files. Revoke its credential.
