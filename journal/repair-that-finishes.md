# Repair that always finishes

Three things could stop a repair, or make it cost far too much. All were found on d6cd3c2.

## Listing again and again

**The problem.** A store remembered 65,536 versions that it lacked. If a listing found more, the store threw the rest away and listed the
whole group again two seconds later. One run listed 4.3 million names to copy 6,000 versions.

**The choice.** A review of a group now keeps its place, and asks for the next page only when the group's backlog has room for it.
Refilling a store of a million versions in the simulation listed exactly a million names. When a group gets a new member, the two that stay also
list it once, so a move costs three names for each copy. A digest for each range of names would spare those, but a shard would still
have to read the range or keep the digests current on every commit.

The routine review of everything had its rest set by measured time, which came to 17 minutes for a large store. The rest now grows
with the square of the number of names: half an hour for a million, and a day for ten million.

That bounded each store, and not their sum. A store asks for a page for each of its groups and each shard, however empty they are. With 1,000 stores, an empty cluster made 6,900 such calls a second,
each with a round to the followers, which was more than all the saves made. So beyond 20 stores the rest also grows with their number, and is jittered as widely, which bounds the sum at 200 pages a second.
Such a store then reviews every one to two hours. Repair does not wait for that, since each change of the map starts its own review.

## One group took all the room

**The problem.** A group with no live source filled all 65,536 places, and nothing else was repaired.

**The choice.** Each group has an equal share of the places. That alone was not enough, for two reasons.

- Lost versions can fill their own group's share, and hide the ones behind them that could be fetched. So a version that every store which
  is up says it lacks gives its place to the next page. The group is listed again when one of its stores comes back, when its backlog
  empties, or at the routine review. If no other store is up, the listing just waits.
- A fetch from a silent store takes 3 s to fail, and eight of those stop all workers. So doubtful fetches have workers of their own, and a
  first try does not wait for stores that are down.

A store also used to report one number for all its groups, so one lost version kept every group of that store from moving. It now reports each group.

## A disk that hangs

**The problem.** Under `fsfreeze` a store went on reporting, since that needs no disk. It was never taken out, and a drain waited for it to catch up.

**The options.** The store could exit, but a process that waits for a disk cannot, and nothing restarts it in a local cluster. It could report
a new state, which the map, the clients and the shards would all have to learn. Or it can stop reporting, after which everything that
already deals with a dead store applies. We chose that. It still answers `status`, so the operator is told the true cause.

It times the engine's appends, and writes one byte every three seconds when there are none, so the probe costs a busy store nothing.
It counts ticks instead of reading a clock, so a paused process does not blame its disk. Under load on a frozen loop device, the store fell silent
after 10 s, was out after 70 s, and no group relied on it 4 s later. A read of a segment that hangs counts in the same way.

A newcomer that reaches the metas but not its peers also went on reporting, and its groups stayed at two copies. It now says when
it has had no answer for a minute, and the group tries a store that it has not tried before. Evening out may later offer the
cut-off store other groups, which then come to no harm: the member that leaves keeps its copies until the move is whole.

A drain now asks only the two members that stay to be whole, so a sick store can leave.

A store that crashes at each start is never silent for long either. Counting five starts in ten minutes would also catch an operator's rolling
restarts, so a start counts only if the store then neither catches up nor runs for a minute.
