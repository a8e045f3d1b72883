# One store with another cluster's disk could keep a working cluster from serving new mounts

**State** Fixed.

**Seen** The store was started again and again, each time at another address, as a container may be. A cluster of three stores then opened no session.

**Cause** It came with [the stores' objections](bug-raft-empty-metas-serve-an-empty-tree.md). They were counted by address, so one disk came to outnumber the cluster's own stores.

**Fix** An objection names the store's id in its own cluster, and each is counted once.

**Test** `TestOneStrayStoreCountsOnceAtAnyNumberOfAddresses` in `internal/lab/sim/founding_test.go`; it fails without the fix.

**Cost** One more field in a call that is new in protocol 4.

**Attack** A second reader read it, ran its test, and found no way for one disk to count twice. Several disks whose latest address is the same still count as one, as they did before.
That matters only to a cluster that has already opened a session, since a single objection stops any other.

**Since then** The objections [have been removed](bug-raft-empty-metas-serve-an-empty-tree.md). `TestStoresOfAnotherClusterExitAndStopNothing` has taken the place of their tests.
