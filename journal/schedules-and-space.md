# Schedules, holds, and what a snapshot costs

**The timeline's leader runs the schedules, and stores no progress.** A stored "last run" would need a
commit for each round, and still say nothing of a round that was cut short. Instead, a directory is
passed over if it has a snapshot from the present slot. A test cuts the leader's power three times in
the middle of a slot, and checks which snapshots are left at the end.

**Patterns are matched by listing directories at the shards.** The timeline knows the tree, but only from
child to parent, and an index the other way would cost every mkdir a write.

**Retention keeps the first snapshot of an hour or a day, not the last.** The first is known at once,
and the first of a day is also the first of an hour, so it is still there when its turn comes. Periods
without a snapshot do not count, or an idle weekend would expire Friday's work.

**A hold is checked where deletion is decided,** in the timeline, so no race with rmdir or retention can
get past it. It is a field of the snapshot, so shards that are added later get it with their seed.

**What deleting a snapshot would free is worked out on demand.** A counter for each snapshot would put a
second search for holders into every overwrite, and go wrong whenever a neighbour is deleted. Old
versions are already filed under their newest holder (R7), so the shard visits those, and counts the ones
that have no older holder and whose data no other record names. That takes time in proportion to what
has changed, on a frozen state. The test takes the stores for its judge: after random saves, links,
renames and clones, it deletes the snapshots one by one, and they must shrink by just what was announced.

**Wrong guess.** The first version looked only at old versions, and so said 0 B just after an `rm`: a
removed file's objects are live until it is reaped. It now looks at orphans too.

**Not exact:** stores share blocks between a version and its base, and the shard does not know which. An
object that was overwritten in part counts in full.
Only a store could say which blocks are shared. Asking would mean sending each store every version that
each snapshot alone holds, at every `list`. A flag for "built on its base" would not do either, since the
base's base may be what is shared. So the table says beneath it what it counts.
