# `status` calls it safe to stop a meta though the other two cannot reach each other

**State** Open.

**Found by** An independent tester of the crews (a model). Line numbers are those of ced2b657.


**Kind** Other broken promise: a planned stop becomes an outage. No loss was seen.

**Promise** O34, O5. `status --help`: `--safe-to-stop` fails "unless all stays available without these NODES".

**Needs** A crew in which one meta leads everything, as the crew that `shards add` makes from three spares, and a broken link between its two followers.

**Seen** 2 of 2 runs. Thirty seconds after the link broke, `status` said "Healthy", and `--safe-to-stop` of the leader exited 0. After a clean stop of that meta, the shard had no leader, and a save was still waiting after 45 s. With a sound link, all 20 saves ended within a second (1 of 1).

**Cause** internal/admin/safe_to_stop.go, `crewsAtRisk`, counts the members that are up and have caught up with a leader. That says nothing of the links between them, and a meta's status does not tell which peers it hears.

**Proposed fix** Not tried. Have members exchange a batch on idle links now and then, and report whom they hear. `--safe-to-stop` should need a remaining member that exchanges batches with a majority, and `status` should name a broken link. Refusing to stop any crew's only leader would pass the trigger, but not the control. By reading, `canSpare` (internal/wire/roster/change.go) has the same blind spot before a drain.

**Test** `TestReproducers/raft-safe-to-stop-beside-a-broken-link`, which is expected to fail.
