# Replicas that differ without a majority go on serving

**State** Open.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** After [a comparison](comparing-replicas.md) that finds all replicas different, the leader still answers, so answers depend on who leads. `status` says so.

**Cause** Only an outvoted replica stops.

**Fix** Not tried. Stop the group until an operator has chosen a replica. The comparison that clears the finding must then run without serving.

**Test** `TestReplicasThatAllDifferAnswerNobody` in `internal/meta/replica`. It is expected to fail.
