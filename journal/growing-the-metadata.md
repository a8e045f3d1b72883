# Letting the metadata grow

At first every meta process hosted every Raft group. Each commit then cost every machine a log
write and an apply, so more shards could not mean more saves a second, and a dead machine could
be replaced only by one at the same address. The code is `internal/wire/roster`,
`internal/meta/replica/seat.go`, `internal/meta/timeline/{crews,seed}.go` and `internal/meta/shard/seed.go`.

## Crews

| Option | Why not, or why |
|---|---|
| Each group on any three nodes | The most flexible. But recovery (R15), challenges and eras are per process, and would all become per group. And with groups spread everywhere, nearly any two dead machines stop some group. |
| **Crews: three or five nodes that host the same groups** | Chosen. A crew is exactly what the whole cluster was, with one log sync and one batch to each peer, and its proofs and tests stand. Two dead machines matter only if they are in one crew. |

We built only the second. Its price: groups never move between crews, a crew is never dissolved,
and machines are added three at a time. A shard that is too hot stays so, and only new
directories go elsewhere. Start with more shards than machines need today.

## Seats instead of Raft's changes of membership

A change of membership lives in the log, and a member that returns with an old disk has an old
membership too, so it would not know whom to poll. With seats, Raft's voters never change. Giving
a seat to another address is the case that was solved already: a member returns empty.

What is new is that the former occupant may be alive. Polls carry the roster, and a member stores
it before it answers, so the heir's poll shuts the former occupant out of every majority. A member
that forgets this hears it again in its own poll. The timeline's own seats need nothing more, as
long as a roster can travel without a timeline: a router that finds no leader asks a few nodes for
theirs. Otherwise a power cut just after the decision would leave the crew waiting for an heir
that waits for the crew.

We first thought of restarting a crew's hosts at each change, which needs no new code. But of three,
one that restarts needs both others, so a crew with a dead member would have stopped if the heir died.

**A move is the crew's one failure.** Until the heir has caught up, the crew is as after a lost
disk, even in a planned drain. So the timeline moves a seat only while a majority of the others
report that they have recovered. If one of three then loses its disk, the crew waits for an
operator. Copying first, as a learner, would close that gap and is not built; five seats close it too.

## A crew that has lost everything

Three empty nodes look like a new crew, and would serve an empty shard under the cluster's id. So the
timeline marks a crew as founded before it gives any of its shards an event, and a crew is founded
only after asking the timeline, not the roster on its own disk.

## A new shard

The events are forgotten, so it copies the tree, snapshots, sessions and map from one Pebble
iterator at the timeline's leader, 64 KiB to a command. The history of the tree is not needed:
no earlier snapshot holds anything of the new shard. If that leader changes, the copy begins
again. Only once the shard follows the timeline does it get directories. Whoever meets an unknown
shard's number asks the timeline once. A store gets the roster with each map, so its review covers
every shard that is older than its incarnation.

## What a dead shard holds up

Through a real mount, with one shard paused, snapshots of realms that it holds nothing of are taken,
read and deleted as usual. A *path* through one of its directories does wait, since the lookup needs
that directory's permissions; a descriptor or working directory below it does not. Recalls are not
held against a client while any crew lacks a leader, which the timeline tells each meta once a second.

## Can the tests fail?

`TestGrowth` is the seeded simulation with spares, added shards and drains. In half of its seeds a
node loses its seat after 2 s of silence, so that it is often alive and unaware. We also took out five
rules, one at a time. Each has a test that then fails. That of refusing batches by tenure has to call the receiver itself:
a former occupant is no longer told the challenge, which shuts it out as well.

## An idle meta node

The aim is 0.5% of a core and 30 MiB. These are three metas with five groups, six stores and two
mounts, over 15 s on a 32-core machine with a load of 50, one or two runs each:

| | Share of a core | Resident |
|---|--:|--:|
| Raft batches as calls with replies | 2.2 to 2.7% | 33 MiB |
| Batches sent one way | 1.0 to 1.4% | 33 MiB |
| **And an idle crew leaves out every other tick** | 0.7 to 1.1% | 31 to 33 MiB |
| And the shards' chores aligned to one clock | no better, so dropped | |

So both aims are missed. Of the memory, 22 MiB are the program's own pages, which all nodes on a
machine share. In some 900 simulated pauses of an idle leader, another led after 0.57 s in the median
and 0.99 s at worst; with every tick it was 0.56 s and 0.90 s. A snapshot that had to wait for a
shard's paused leader took 0.90 s in the median either way, and at worst 1.30 s against 1.21 s. Sleeping until a client comes
would save more, but would start the election only when that client had lost patience. We did not build it.

Each of a meta's two Pebbles also wakes every 100 ms to grant compactions. Without that, three idle metas used 0.74
to 1.0% of a core, beside 1.17 to 1.36% with it (20 s, one run). That still misses the aim, and Pebble offers the
switch only for its own tests, so it stays on.
