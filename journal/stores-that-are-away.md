# Stores that are away

## The problem

A store that was silent for 60 s was taken out, and its groups were copied elsewhere. When it came back it deleted its copies,
and evening out filled it again. An absence of 61 s moved 299 copies for the 150 that the store held. A server with twelve
disks takes longer than that to boot, so a kernel update would have moved all of the farm's data twice.

## Waiting longer

The limit is now ten minutes, and a maintenance puts it off. But being out meant more than being replaced, and merely raising the limit,
as the first attempt did (6374c5b), would have stretched these to ten minutes or a whole maintenance:

- A group with two members away has one copy, and takes no writes.
- A store that was full when it fell silent stays full in the map. Among three stores, every write gets ENOSPC.
- Its last report of spare room limits the allowance of every session.
- No narrow group is widened, and no full store is relieved.

So there is a stage between down and out. A store is *absent* after 60 s, and all four end then, as they did before. Only the groups that have lost two members are repaired,
and only by one member. Taking both stores out would be simpler, but one dead disk shares groups with much of a rack, whose maintenance it would undo.
A wiped store needs no rule: it refills from the third member at once.

| Choice | Why | What else was considered |
|---|---|---|
| The limit is a flag of the metas | It is one line, like `--replace-after` | A setting in the timeline, as in 6374c5b, needs no restarts, but also a command, a record and the flag as well |
| A maintenance is an end time in the store's record, of at most 24 hours | It survives restarts and elections. The shards queue notices on disk for a store until it is out, which needs a bound | A flag without an end hides a dead disk |
| A silent rack is replaced like any store | Its data must not stay at two copies until somebody notices, and its return is now cheap | 6374c5b left it to an operator |

## Coming back

6374c5b guessed: it gave a group to a store that reported bytes of it if that evened out the stores, and a store waited 10 s before it deleted.
By its own figures, a store with 240 versions still caused about 10 more copies. Now a group records whom it displaced, and which member stands in. The store reads that from the map,
and needs no timer. The swap back is an ordinary move, so the stand-in keeps its copies until the group is whole.

Two things needed care. The stores of a rack return one by one, and evening out would hand the first the share of the others, so it waits.
And we wrongly assumed that the stand-in is always the one to go. A test failed now and then, because evening out had meanwhile put
the returning store's neighbour into the group. That neighbour now gives up its place.

## Counts

In the simulation (`internal/lab/sim/maintenance_test.go` and `long_absence_test.go`):

| Case | Copies |
|---|---|
| One rack of three is away for five minutes under load, with the default limit | One for each frame saved meanwhile |
| One rack of four is replaced, and its stores return 20 s apart | About 190 for the repair, and none for the return |
| The same, if no group is given back | 226 for the return |
| The same, if the stores do not keep their copies until then | 191 |
| The same, if evening out does not wait | 31 |

On real processes, one store of four held 149 versions. It was killed for five minutes of a maintenance, while a mount saved 1,286 files, which went to the other groups. One copy was made.
It was then killed for 75 s without a maintenance, at the limit of 60 s. Repair made 149 copies, and the return none.

## Planning less often

A plan took 28 to 56 ms among 1,000 stores, four times a second. Flags are still planned at each tick. Groups are planned at each tick while any moves and for 5 s after a change to the map,
and otherwise every 5 s. Planning after each changed report would save nothing, since under load every report differs.

Among 1,000 stores some group is nearly always moving, which undid that. Those plans are now 2 ms apart for each store: 5 plans in 10 s in place of 40, and no change below 125 stores.
