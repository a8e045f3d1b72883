# Replicas that differ without a majority go on serving

**State** Fixed.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** After [a comparison](../comparing-replicas.md) that found all replicas different, the leader still answered, so answers depended on who led. After a forced recovery, an outvoted replica answered beside a sound one.

**Cause** Only a replica that was outvoted in the present era stopped.

**Fix** Every replica with a finding answers nobody. One that is not outvoted keeps the lead, and the leader compares again every two seconds. A majority clears the finding, and so does `realmfs metas prefer`, which overrules no majority.

- A finding names the seat whose state it is about, and travels with that state. Copies of one state have one vote. Otherwise a spare would have decided for whoever led.
- A finding from before a forced recovery holds until a comparison finds nobody who differs.
- At first only an undecided leader compared again. A test showed that a sound follower then stayed undecided for 15 minutes, so followers now say that they wait.

**Test** `TestReplicasThatAllDifferAnswerNobody` and the four after it in `internal/meta/replica`, and `TestTwoMetasThatDifferAnswerNobodyUntilOneIsPreferred` in `internal/lab/sim`.
The tests' helper used to find the leader by a commit, and now asks for its role.

**Cost** Two that differ beside a dead third stop their group until it returns or an operator chooses, and then for one whole comparison, at 8 MiB/s.
A difference is found no sooner than before: each new leader still starts its pass over.
