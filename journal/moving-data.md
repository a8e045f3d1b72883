# Moving data between stores, and restarts

## The problem

A store could not leave, so one dead disk kept `healthy` false for good. Every store got ten groups,
whatever its size. And reading the planner showed that adding stores moved nothing: it gave them new,
empty groups, after which the counts were even, and the old stores went on filling.

## Draining is repair

A group already kept its former members until the new ones had caught up. So a drain is a flag that
makes the planner swap the store out, and removal is allowed only when no group lists the store. The
refusals (too few stores, domains or bytes) only spare an operator a drain that cannot end; no data
rests on them. A removed store's record stays, since ids are places in the map and its old disk must
be recognised. That disk is refused rather than wiped: deleting data should be a person's act.

## What to even out (reasoned, not raced)

1. **Bytes.** Exact, but nobody counts bytes by group, and a plan that follows a moving figure needs damping.
2. **Groups for each byte of capacity.** Clients choose groups evenly, so bytes follow. A move is made only
   if it lowers the sum of load²/capacity, so moving comes to an end.

We chose the second. Old groups are spread first, in random order, and new ones are made afterwards, so
each store gets the same mix of full and empty. A cluster that holds nothing skips that, and the pacing.

Three stores of 2 GiB joined six of 1 GiB that held 184 to 234 MiB each, under 200 saves a second. After
9 s the old ones held 81 to 131 MiB and the new ones 185 to 235. Of 600 stores, those of 64 MiB got 7
groups and those of 128 MiB 13. The spread is the price of having few groups.

We ran that, followed by removing a store and replacing a meta, five times under the farm's checker.
No promise was broken. In four runs the longest save took 0.13 to 0.35 s. In the
first it took 3.0 s and the load fell behind its schedule, which fails a run. The machine's load was 132
then, on 32 cores, but we did not prove that to be the cause. The pace (three groups arriving at a store,
a tenth moving) is a guess.

A store that fills up while it receives a group cannot finish. Swapping it out again could go on for
ever, so the planner avoids stores that lack room for a group of average size. One that fills anyway
waits for space, and `status` says so.

A shard did not fence a live client that ignored a recall while any group had a former member. With
drains that last hours, that now holds only while such a member is down.

## Restarts

A meta that stops first transfers its groups, for two seconds at most. Three metas and six stores,
restarted in turn under 200 saves a second from 20 clients (one run each, on a busy machine):

| Signal | p99 save | Longest | Failed calls |
|---|--:|--:|--:|
| SIGKILL, so no hand-over | 553 ms | 1,054 ms | 0 |
| SIGTERM | 31 ms | 61 ms | 0 |

Stores need no such step: a write takes any two of three, and a read moves on.

## Status at 600 stores

It used to give a line for each store. Now each cause gives one entry, which names domains. With 600 real
stores and a rack of 100 killed, it took 0.3 s and fitted on a screen, and so did the console. Seeing it
showed one thing to be wrong: during the repair it said that "the old copies stay", of disks that were
dead. Repair and moves are now told apart. `stores remove --domain` then took 45 ms.
