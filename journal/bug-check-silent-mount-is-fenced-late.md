# Each new leader of the timeline forgets how long a mount has been silent

**State** Open.

**Known issue** Hang or false error, by several faults: Each new leader of the timeline counts a mount's silence anew, so its fence comes late.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** other. The fence comes late, or never while leaders keep changing, and a write that should be rejected is accepted. No write was misplaced.
- **Promise:** B7, and the brief: a client that is unreachable for 30 s is fenced. Its limits excuse only time in which the servers do not work, and an overloaded meta . Only S13 admits that a new leader counts anew, and that is a shard's.
- **Needs:** one silent mount, and clean restarts of a meta, as in a rolling upgrade. The servers work throughout. Any one change of the leader adds up to 32 s.
- **Showed:** in 3 of 3 runs at ebf2288e (not fenced after 75 s), and in 0 of 1 with `CONTROL=1`, which restarts nothing.
  Under `breadth`, a mount that was cut off for 35.5 s was not fenced after 1.7 s of packet loss at the leader.
  With no restart the limit is 32 s: a pause of 31 s was not fenced in 3 of 3 runs (`CONTROL=1 PAUSE=31`).

**Cause.** The count is in the leader's memory, and starts at zero (`internal/meta/timeline/leader.go:104`, `sessions.go:339`). `silenceLimit` adds 2 s on purpose (`leader.go:32`).

**Proposed fix.** Commit a note once a session has been silent for, say, 10 and 20 s, clear it at its next heartbeat, and let a new leader start from that.

**Test** `internal/lab/e2e/reproducers/testdata/check-silent-mount-is-fenced-late`, which is expected to fail.
