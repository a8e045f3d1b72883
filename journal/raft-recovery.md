# A meta node that cannot trust its disk (R15)

Raft assumes that a member remembers its votes and its log. Ours may come back on an empty
disk, or on last week's copy of its own, and nothing on that disk says so. So every start is
a recovery. The code is `internal/meta/replica/recovery.go` and `link.go`.

## Taking the newest log without copying it

A starting member polls the others for each group's term and last entry. With enough answers
(both others of three, three of the other four of five) it adopts the newest term, marks its
vote in that term as spent, and takes the newest log as a **floor**: it votes only for
candidates that reach the floor, and campaigns only when it does so itself.

Copying the log first would have needed a second replication protocol, state transfer
included. A vote looks only at the last entry's id, so the floor is as good, and Raft then does
the copying. The price: if the one holder dies between the poll and the copy, the group waits
for it. A floor can name entries that were never committed, so the member keeps polling until
it has caught up, and each poll replaces the floor.

R15 also allows catching up from a confirmed leader. A leader can be confirmed only by members
that could have answered the poll, so that helps only where a link is broken. Instead, a
member passes a poll on to one that the asker cannot reach.

With three members, one that restarts while another is down must wait. That is why we
recommend five.

## Promises of the previous run

A poll finds the majorities that are complete. It misses this one, with five members: B
acknowledges an entry, loses its disk, and polls C, D and E, which lack it. Then C acknowledges.
The leader counts three copies, and there are two. Votes have the same hole. Besides, etcd
raft never lowers a follower's `Match`, so it would not send B the entries again.

| Option | Why not, or why |
|---|---|
| A new Raft id for each start, by a configuration change | Needs a leader, and after a power cut there is none. |
| Force a new term at each start | An election in every group whenever any member restarts. And B may have voted in a term that nobody it polls has seen. |
| Numbered incarnations, passed on with every message | Sound, but the numbers need an order, and there is neither a clock nor a disk to take it from. |
| **A challenge** | Chosen: it needs no order and no election. |

Every batch says how many restarts its sender has been polled about. When that number or the
sender's run changes, the receiver forgets the acknowledgements and votes that it has counted,
and draws a new challenge. It hears only batches that echo the challenge, which a dead run
cannot. Any majority that could still complete includes a member that answered the poll, so
the news comes no later than that member's promise. To forget a `Match`, the leader removes the
follower from its own Raft node and adds it again. That is safe only for an odd number of
members, so even numbers are refused.

On a simulated network with round trips under 1 ms, a wiped follower with a short log is back
within 50 ms, and the term does not change.

## Where we are stricter than R15

A member that knows that it started empty says so until it has caught up, and its answer does
not count towards the three of five. If a majority is empty, a committed entry may have been
on them alone, so the group waits for an operator even though everybody has answered.

A member that has not caught up vouches for nobody either, and a seat has [one voter at a time](one-voter-for-a-seat.md).

## Founding

Only the first member draws the cluster's id, and only when every member has answered that it
has none. The others take it from a poll. An answer could come late, from a founder that has
since been wiped and has drawn another, so a member discards a poll during which it heard of a
restart.

## The operator's override

Forcing a recovery begins a new **era**, of the members that answer at that moment. One that was
left out may have applied commands that the others have since replaced, and Raft would never
notice: it takes a committed prefix for granted. So a member that meets a later era in which
it was not kept stops, sets its data aside, and returns empty.

## Damage

Damaged data is renamed, never deleted, and the member starts empty. Pebble takes a flipped
byte near the end of its write-ahead log for a torn tail. We first let that pass as an old disk, but
two of those can lose data in silence ([bugs](bugs.md)). Recording the log's length elsewhere would
cost a second sync for each write, so each write vouches for the one before it, and only a log at rest
gets the second sync. The scrub sets a member's data aside only once a majority without it is whole,
since a rotten copy is better than none. A single meta node has nobody to recover from, so it refuses to start on damage
that it notices, and cannot notice an old disk.

## Can the tests fail?

We took out one rule at a time. Two removals went unnoticed at first: acknowledging before the
sync, which 16 random schedules missed, and a candidate that keeps its votes, whose test passed
for the wrong reason. Each now has a test that fails without the rule.

## Rot that is met while serving

A machine that reads a bad block panics, since it may not skip a command. The meta then stayed down until somebody
started it. Catching the panic was the obvious way, but it can come from any handler or from the applier, with the
group's lock held and memory half changed, and each would need its own proof of being safe to abandon. So the process
records the damage and executes its own program again, before the read returns. That is a crash and a start, which
every fault test already covers. `TestMetaThatReadsRotRecoversByItself` spoils the tables of a running leader.
