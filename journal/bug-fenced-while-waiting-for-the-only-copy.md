# Under a new leader, a client that waits for the only copy of a base is fenced

**State** Open.

**Found by** a reviewer of the known issues (a model), by reading.

**How it shows.** A store starts on an empty disk, the timeline's leader changes, and a second store of its group leaves before the first has caught up. A client patches an object that only the second has,
while another wants the file. After a minute it is fenced, and loses that write. Only the decision has been shown, not the whole case.

**Cause.** `settledPosition` learns that a store has yet to catch up from the starts that this leader has seen.

**Fix.** None has been tried. The map would have to record that a store has caught up since it joined. A store's own report will not do: it says that it is behind whenever it lacks
one third copy, so under load dead clients would not be fenced until the absent store is out.

**Test.** `TestAClientMayWaitForTheOnlyCopyUnderANewLeader`, marked as expected to fail.
