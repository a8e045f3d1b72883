# Adding stores that only the servers can call makes old files unreadable

**State** A limit.

**Kind** Hangs and crashes.

**Needs** New stores in three failure domains, whose firewalls let in the metas and the other stores, but not the mounts.

**Seen** In the simulation, six such stores joined three sound ones. Ten minutes later the reads of 12 of 48 old files still waited after two minutes, and `status` named no problem. No bytes are lost.

**Cause** [Only the metas check that a store can be called](../fixed/bug-store-unreachable-stores-are-given-the-data.md). A reader asks the members of a group, and waits if none answers, as in any partition.

**Fix** If no store of a group has answered in a whole round, though the map has some up, the reader asks other stores to fetch the version as proxies. It goes round all stores, four each time, and stays with one that has served it. After four failures it makes no detour for 5 s.
A proxy's failure says nothing about the version, so the group's error stands. An answer that the version is lacking, or that the store is overloaded, leads to no detour.
Taking a store out on the word of clients would let a hostile or a badly connected one take out any store.
So a client only names the stores that are up and have failed it for 20 s, and calls them every 5 s until they answer. If a tenth of the clients name a store, `status` says so, and evening out gives it no more groups.
Repair, drains and full stores take no notice, so a lie costs no redundancy and no room. To know sooner, every mount would have to connect to every new store, and a farm that is switched off would still say nothing.

**Test** `TestAddingStoresThatOnlyServersCanCallLeavesFilesReadable` in `internal/lab/sim/unreachable_stores_test.go` fails without the fix.
`TestStatusTellsOfStoresThatAReaderCannotCall`, beside it, failed until clients named such stores, and `TestEveningOutSparesAStoreThatClientsCannotCall` pins the rest. The two tests in `detour_test.go` fail without the corrections below.

**Cost** Every such read first waits for its group, up to 10 s. In a real partition, a round of a read takes about 2 s longer (up to 18 s if reads had been taking a second each), and can make four other stores try to fetch the version.
A detour stays with a proxy for as long as its bytes move, however slowly.

**What is left** Only a mount that tries a new store can find that a firewall keeps it out. Until a tenth of the mounts have, for 20 s, that store is given data, whose reads then go by way of another store, up to 10 s late. From then on `status` names it, and evening out spares it. Open a store's port to the whole farm before you start it.

**Attack** A second reader saw the test fail without the fix, and found two new faults in simulation. Both are corrected.
Killed stores refuse at once, so a detour followed each quick round: within 3.3 s of a group's death, each of 100 readers had called all 30 stores, with 10,042 requests to proxies. With the rest of 5 s there are 538, and before the fix there were 138.
And a proxy had a fixed time. On a link of 1 MiB/s, a read of 1 MiB had not ended after two minutes, and had asked for 25 MiB. Only silence counts now, and it takes 11 s.
Over 23 lengths of a partition, the longest wait after its end was 9.6 s with detours, and 9.8 s without. Reads of given-up versions still fail.
By reading: a detour never changes a read's error, so it neither brings nor prevents an EIO. A proxy's copy is named by its digest, and checked like any other. A map without stores would have divided by zero, and is now passed over.
A read whose detours keep failing can use up the turns of the client's other reads. A minute of `realmfs torture` with both corrections found no violation. Thousands of mounts were not tried.
A third reader read the two corrections, ran nothing, and found no new fault. The rest only skips a detour, so the read is repeated with the group's error, and the turn goes on from where it was.
The limit on silence still ends a call to a proxy that sends nothing. The rest is shared by all of a client's reads, which is how one can use up the turns of others.
