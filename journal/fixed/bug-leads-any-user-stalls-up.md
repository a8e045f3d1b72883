# Any local user could make everybody's first `realmfs up` hang

**State** Fixed.

**Seen** With `flock /tmp/realmfs-ports sleep inf`, root's `up` printed nothing for 40 s. Once, in CI, a cluster [took 56 s to start](../bugs.md#a-local-cluster-that-waited-56-s-to-start).

**Cause** All clusters of a machine chose their ports under one lock, on a directory that all users can open. The stall in CI was never reproduced, but that lock is the only wait before the first
node starts that other processes control. Its holder synced a file, called `stat` on other clusters' paths, and waited for `syscall.ForkLock`. A fork of the same process holds that for as long as
its child needs to enter its working directory, which may be on a paused mount. Releasing the lock explicitly had mended none of those.

The lock on a cluster's own directory could be taken by any user too, which held up `up` and `down`.

**Fix** Nobody waits for a shared lock. While a block of ports is claimed, it is reserved by a lock on its range of the directory, for which nobody waits: whoever finds it taken tries another block. A cluster's own lock is on a file with mode 600.

A user can still claim or reserve every block, as any user can listen on every port. `up` then fails at once, and says where the claims are. Ports that are claimed but free are not used instead, since a stopped node needs them again.

**Test** `TestAClusterThatIsStuckWhileItClaimsPortsHoldsUpNoOther` and `TestOnlyItsOwnerCanLockACluster` in `internal/local`. With the old locks both hang. The original reproducer now says "right".

**Cost** A cluster's directory has one more file, `lock`.

**Attack** A second reader had six processes in two network namespaces make 576 claims at once, with a slow save. In four of five runs, two clusters of *one* namespace got the same ports.
The first fix reserved a block by a socket's name, which other namespaces don't see, so they removed claims that were being made. With the lock on a range, five such runs gave no block twice.
`TestAClaimIsNotTakenForStaleFromAnotherNetworkNamespace` fails with the socket. The original reproducer passes.
A third reader read the lock and found no way to one block for two clusters. A user who locks the whole range gets others an error and no wait, as one who binds all the ports does.
