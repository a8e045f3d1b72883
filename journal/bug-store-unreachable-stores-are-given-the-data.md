# Adding stores that nobody can call moves data onto them, and makes old files unreadable

**State** Open.

**Kind** Hang; broken promise.

**Promise** docs/operations.md: "To add a store, start it." Status says of such stores that "after 60 s of silence, new copies are made elsewhere", which never happens.

**Needs** New stores that can call out but cannot be called: a closed port 72NN, or a host name that the others cannot resolve, which the guide warns of. That is an everyday mistake.
One such machine leaves its groups with two usable copies for as long as it lasts. Three domains of them stop reads. No bytes are lost, and opening the port should cure it.

**Seen** In the simulation, every run: six such stores join three sound ones. Ten minutes later about 12 of 48 old files cannot be read, and 16 of 72 groups have no member that answers. With open ports all are read.

**Cause** A store counts as up if its reports arrive (internal/placement/plan.go:98). Nobody checks the way back. It fetches its copies by its own calls, so the move ends and the old members are retired (122).
They keep their copies where two members do not answer, but readers ask only listed stores (client/internal/stores/read.go:149). The shards' notices for such a store also queue without end. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Have the timeline's leader call each store at its advertised address, before it joins and with its reports, and count one that it cannot reach as silent, with that cause in status.
A check at the join alone would miss a firewall that closes later.

**Test** `TestStoresThatNobodyCanCallGetNoGroups` in `internal/lab/sim/unreachable_stores_test.go`. It is expected to fail.

**Known issue** New stores that nobody can call are given data, which can then not be read. Open their ports before you start them.
