# If a spare dies as `shards add` makes a crew of it, `shards add` and `metas remove` never end

**State** Open.

**Kind** Hang of the operator's commands. Clients go on working.

**Promise** docs/operations.md: a node that is silent for five minutes "loses its seat to a spare", and `metas remove` "drains it, dead or alive, and forgets it".

**Needs** One machine that dies for good in the second or two around `shards add`. Rare. By the status text, starting an empty meta at the dead one's address gets out of it.

**Seen** In the simulation, every time. With another spare up, `shards add` still waited after six times `--replace-after`. `metas remove`, which status advises, waits too, and so does a second `shards add`.
`force-recovery` refuses, since the crew holds no data. The cluster stays unhealthy, and no shard can be added. If the machine dies just after the command, all is well.

**Cause** A crew is founded only when all its members are up (internal/replica/recovery.go:224). `canSpare` (internal/wire/roster/change.go:178) gives a seat away only if the others have recovered, which they cannot. Each waits for the other. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. A crew that is not `Founded` has served nobody, so let `Replace` give any of its seats away, or give all three seats new tenures and begin again. With the first the reproducer passed.
The trap: the crew may have formed before the roster says so. New tenures for all, in one change, are safe against that.

**Test** `TestNewCrewOutlivesOneOfItsSpares` in `internal/lab/sim/dead_spare_test.go`. It is expected to fail.

**Known issue** `shards add` never ends if a spare dies just then. Start an empty meta at its address.
