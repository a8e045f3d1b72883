# Adding stores that only the servers can call makes old files unreadable

**State** Open.

**Kind** Hangs and crashes.

**Needs** New stores in three failure domains, whose firewalls let in the metas and the other stores, but not the mounts.

**Seen** In the simulation, six such stores joined three sound ones. Ten minutes later the reads of 12 of 48 old files still waited after two minutes, and `status` named no problem. No bytes are lost.

**Cause** [Only the metas check that a store can be called](bug-store-unreachable-stores-are-given-the-data.md). A reader asks the members of a group, and waits if none answers, as in any partition.

**Fix** None was built. Taking a store out on the word of clients would let a hostile or a badly connected one take out any store. Reading by way of another store would cure it,
but a proxy serves only hot data, and its failure says nothing about a version, so that is a new path for reads and for the bases of patches.

**Test** `TestAddingStoresThatOnlyServersCanCallLeavesFilesReadable` in `internal/lab/sim/unreachable_stores_test.go` is expected to fail.

**Cost** None.

**Known issue** New stores that the servers can call, but the mounts cannot, are given data all the same. Reads of it then wait, and `status` shows nothing. Open a store's port to the whole farm before you start it.

**Attack** There is no fix to attack.
