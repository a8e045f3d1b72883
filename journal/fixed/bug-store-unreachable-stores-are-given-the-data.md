# Adding stores that nobody can call moves data onto them, and makes old files unreadable

**State** Fixed.

**Kind** Hang; broken promise.

**Promise** docs/operations.md: "To add a store, start it." Status says of such stores that "after 60 s of silence, new copies are made elsewhere", which never happens.

**Needs** New stores that can call out but cannot be called: a closed port 72NN, or a host name that the others cannot resolve, which the guide warns of. That is an everyday mistake.
One such machine leaves its groups with two usable copies for as long as it lasts. Three domains of them stop reads. No bytes are lost, and opening the port should cure it.

**Seen** In the simulation, every run: six such stores join three sound ones. Ten minutes later about 12 of 48 old files cannot be read, and 16 of 72 groups have no member that answers. With open ports all are read.

**Cause** A store counts as up if its reports arrive (internal/placement/plan.go:98). Nobody checks the way back. It fetches its copies by its own calls, so the move ends and the old members are retired (122).
They keep their copies where two members do not answer, but readers ask only listed stores (client/internal/stores/read.go:149). The shards' notices for such a store also queue without end. (Line numbers are those of 34e1abb.)

**Fix** Before it joins, and every 10 s, a store has each meta of the timeline's crew call it back at its advertised address (`internal/store/reach.go`). Only the process that asked answers such a knock, so a wrong address that leads to another store fails too.
If more metas say that they cannot call it than that they can, it logs the cause and does not join. One that has joined stops reporting after three such rounds, and is replaced like a dead one. It comes back by itself.
The leader's word alone would have taken a store out for one bad link, which relays otherwise get round.

**Test** `TestStoresThatNobodyCanCallGetNoGroups` and `TestAStoreWhosePortClosesIsReplacedUntilItOpens` in `internal/lab/sim`. Both were seen to fail without the fix. The original reproducer passes.

**Cost** Two small calls for each store and meta of that crew every 10 s, and two new methods. A start takes one more round trip, or up to 5 s if no majority of the crew answers alike.
A store that clients can call, but most of those metas cannot, now counts as dead if they can call two other members of some group. One that the metas can call and clients cannot [is not noticed](../limits/bug-store-that-clients-cannot-call-gets-data.md). A store that has never joined is not in `status`; its log has the cause.

**Attack** A second reader cut only the metas' calls to the stores, and [all writes stopped](bug-stores-all-fall-silent.md). And `status` said of a silent store that it had "only just started". Both are fixed.
Both tests fail without the fix. Saturated links were not tried.
