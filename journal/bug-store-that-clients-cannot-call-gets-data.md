# Adding stores that only the servers can call makes old files unreadable

**State** Partly fixed.

**Kind** Hangs and crashes.

**Needs** New stores in three failure domains, whose firewalls let in the metas and the other stores, but not the mounts.

**Seen** In the simulation, six such stores joined three sound ones. Ten minutes later the reads of 12 of 48 old files still waited after two minutes, and `status` named no problem. No bytes are lost.

**Cause** [Only the metas check that a store can be called](bug-store-unreachable-stores-are-given-the-data.md). A reader asks the members of a group, and waits if none answers, as in any partition.

**Fix** If no store of a group has answered in a whole round, though the map has some up, the reader asks other stores to fetch the version as proxies. It goes round all stores, four each time, and stays with one that has served it.
A proxy's failure says nothing about the version, so the group's error stands. An answer that the version is lacking, or that the store is overloaded, leads to no detour.
Taking a store out on the word of clients would let a hostile or a badly connected one take out any store. No fix was tried for `status`, for writes, or for a link so slow that a proxy's answer takes over about half a second.

**Test** `TestAddingStoresThatOnlyServersCanCallLeavesFilesReadable` in `internal/lab/sim/unreachable_stores_test.go` fails without the fix.
`TestStatusTellsOfStoresThatAReaderCannotCall`, beside it, is expected to fail.

**Cost** Every such read first waits for its group, up to 10 s. In a real partition, a round of a read takes about 2 s longer, and can make four other stores try to fetch the version.

**Known issue** New stores that the servers can call, but the mounts cannot, are given data all the same, and `status` shows nothing. Reads of it go by way of another store, up to 10 s late each, and writes can wait. Open a store's port to the whole farm before you start it.

**Attack** None yet.
