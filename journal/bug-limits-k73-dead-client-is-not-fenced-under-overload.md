# Under overload a dead mount is not fenced even in two minutes

**State** Open.

**Known issue** Hang or false error, by one fault: Under overload a dead mount is not fenced even in two minutes.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

- **Harm:** hang. The dead mount's files stay locked against other writers.
- **Promise:** B7: 30 s by the brief, and two minutes by the project's own limit. [The earlier entry](bug-overloaded-meta-fences-late.md) admits only those two minutes.
- **Needs:** one ordinary fault (a killed mount), at overload. Three metas share one core, with 1,200 sessions that save flat out. It takes up to three minutes and four cores.
- **Showed:** in 2 of 2 runs at ebf2288e. One fence came after 65 s, with one leader of the timeline. The other had not come after 140 s, with three leaders.
  With `CONTROL=1`, which has the same sessions and a light load, it came after 32 s (1 run).

In a third run, with another load and 3,000 sessions, nobody had been fenced after 166 s, and the next writer of the dead client's file was still waiting.
3,000 nearly idle sessions on that core were enough for a fence after 48 s.

**Cause.** `internal/meta/timeline/sessions.go:331` counts one tick in four while the meta is behind.
The count is only in the leader's memory, and line 340 begins it anew at each change of leader. Overload also changes leaders, so a fence needs a reign of up to 120 s, and has no bound.

**Proposed fix.** Let the count outlive the leader: put long silences in the log, or hand them over. Excuse only a session that has unread bytes or a call in line.

**Test** `internal/lab/e2e/reproducers/testdata/limits-k73-dead-client-is-not-fenced-under-overload`, which is expected to fail.
