# If a spare dies as `shards add` makes a crew of it, `shards add` and `metas remove` never end

**State** Fixed.

**Kind** Hang of the operator's commands. Clients go on working.

**Promise** docs/operations.md: a node that is silent for five minutes "loses its seat to a spare", and `metas remove` "drains it, dead or alive, and forgets it".

**Needs** One machine that dies for good in the second or two around `shards add`. Rare. By the status text, starting an empty meta at the dead one's address gets out of it.

**Seen** In the simulation, every time. With another spare up, `shards add` still waited after six times `--replace-after`. `metas remove`, which status advises, waits too, and so does a second `shards add`.
`force-recovery` refuses, since the crew holds no data. The cluster stays unhealthy, and no shard can be added. If the machine dies just after the command, all is well.

**Cause** A crew is founded only when all its members are up (internal/meta/replica/recovery.go:224). `canSpare` (internal/wire/roster/change.go:178) gives a seat away only if the others have recovered, which they cannot. Each waits for the other. (Line numbers are those of 34e1abb.)

**Fix** In a crew that is not founded, `Replace` gives a dead member's seat to a spare that starts empty, once a majority of the first members is up. They need not have recovered.
If the crew has formed before the roster says so, that is one lost disk, which R15 covers: the spare polls the others before it counts.
New tenures for all were not taken: the old crew could have gone on serving beside the new one, since the timeline does not know which tenure follows it.
If two of three die for good, or one dies while another has yet to join a crew that has elected a leader, that is more than the crew can make up for. `status` then says what to start or to force.

**Test** `TestShardIsAddedThoughASpareDies` in `internal/lab/sim`, which fails without the fix. The original reproducer now says "right".
Once, each of the three members was also killed at every second one of the new crew's first 90 calls, and the shard was always added.

**Cost** None. `shards add` waits for `--replace-after`, or for 10 s after `metas remove`.

**Attack** By reading only. The timeline commits `Founded` before it answers a shard's first `Follow`, so a crew without it has served nobody. If a forced recovery takes that back, the empty spare is still only
one lost disk: it polls both others, and waits if either is empty too. Nothing was found.
