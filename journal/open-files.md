# Keeping an unlinked file for those who have it open

## The problem

Saving by rename removes the old frame while a supervisor, on another machine, may be reading it. It must
stay readable. Yet 4,000 clients open the same assets at once, so an open cannot be a Raft write, and the
space of a deleted file should come back within seconds.

## Options (reasoned, not raced against each other)

| | An open costs | Space returns after | A reader paused for 20 s |
|---|---|---|---|
| Record each open in the log | a Raft write, and one for the close | at once | is safe |
| Record only opens that last, with a short grace | nothing | the grace | loses the file |
| A grace longer than the fence | nothing | 35 s: tens of GiB at full speed | is safe |
| Pins in the leader's memory | a map entry, on the read that it makes anyway | 2 s | is safe |

## Choice

Pins. A session that has files open keeps one long poll at the shard, which it needs anyway for recalls
and contexts, and each poll lists what is still open. A new leader knows no pins, so it removes no orphan
until every session has polled once or the fencing time has passed. That is the price: after a failover,
deleted files' space returns up to 33 s late.

Write leases, by contrast, are in the log. Losing one in a failover would lose accepted writes. They
cost no extra write for a new file, since the create grants the lease and the close's commit ends it.
