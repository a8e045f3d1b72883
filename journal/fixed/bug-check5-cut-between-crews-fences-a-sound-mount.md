# A cut between two crews got a sound mount fenced

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Kind** Accepted writes and locks lost, with EIO, through a fault of the servers alone (A10, S18, S20). ced2b657 does the same.

**Seen** Two crews cannot reach each other for over 30 s, though both reach the timeline's. A job's commit crosses them, and another mount wants one of its files. The job's mount was fenced in 3 of 3 runs, and `status` said "Healthy".

**Cause** The commit was stuck, since calls went only through members of the callee's own crew. A holder is excused only while some group has no leader, and all had one.

**Fix** A meta that has long had no answer from another crew also asks each of its members by way of one of the timeline's crew (`Router.bridge`). The commit then goes through, after about 3.5 s in the simulation. A crew that cannot reach the timeline's counts as an outage already. Metas of ced2b657 pass such calls on too.

**Rejected** Counting a failed attempt across shards as an outage. An attempt also fails if it waits for a paused client, and an outage stops all fences, so such a client could have kept its leases for ever.

**Test** `TestCommitsCrossBetweenCrewsThatCannotReachEachOther` in `internal/lab/sim`, also with deaths during the cut. The tester's script is right with real processes.

**Cost** While a crew is silent, each search of another meta for its leader has one more probe for each seat. During a cut, the timeline's crew carries the calls. `status` does not name the broken link, as it does not for any other that calls get round.
