# The shard counts the copies

## The problem

Store A acknowledges a staged write, loses its disk, returns and finishes its repair. Then B
acknowledges, and the client commits with "two" copies, of which one exists. A has no reason ever to
fetch the version, because it was not committed when A looked.

## Options (reasoned, not raced against each other)

1. **Settle it among the stores**, as first planned: the remaining members refuse writes under the old
   map, and only then does the newcomer copy everything from all of them, staged versions too. It needs a
   round of agreement for each group, cannot finish while a second member is paused, and copies garbage.
2. **Settle it at the commit.** A store gets a new incarnation from the timeline each time it starts, and
   puts it in every acknowledgement. The shard, which has the cluster map in its own log, counts only
   present incarnations. The newcomer lists what the shard names, after the shard has seen it join.

## Choice

The second. Each commit is either before the join in the shard's log, and so in the newcomer's list, or
after it, and so does not count the old acknowledgement. There is no third case, and stores never have
to agree on anything. The client keeps its bytes until the commit succeeds, and stages them again if
told that a holder no longer counts.

There nearly was a third case: a commit across shards is checked when it is prepared, and applied later.
So the timeline aborts such a commit if any incarnation or membership changed in between.

## The third copy

The plan was for a commit to record which store was missing, and to repair only those. But a client
commits as soon as two have answered, so the third is missing from nearly every commit, if only by a
millisecond. So every member gets a `keep` notice for every version, from a durable queue in the shard,
and fetches what it lacks. The same notice tells it that the version is no longer merely staged. Each
store has its own queue, so one that is away holds up nobody.
