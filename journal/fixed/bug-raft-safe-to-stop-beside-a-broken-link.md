# `status` called it safe to stop a meta though the others could not reach each other

**State** Fixed.

**Found by** An independent tester of the crews (a model).

**Seen** 2 of 2. With the link between a crew's two followers broken, `status` said "Healthy" and `--safe-to-stop` of the leader exited 0. After that stop the shard had no leader.

**Cause** Followers say nothing to each other, and `status` only counted those that had caught up.

**Fix** `status` has each meta relay a call to each of its fellows, and names the links that stay silent. `--safe-to-stop` wants a remaining meta that is in touch with a majority, both ways.
The relay exists in the last release too, so this works during an upgrade. Batches on idle links would have needed a change to the servers.

**Test** `TestMetasAreNotSafeToStopIfTheOthersCannotReachEachOther` in internal/lab/sim.

**Cost** Six more calls for a crew of three, and twenty for one of five, beside the other questions.
