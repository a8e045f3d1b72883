# On a full cluster, one write to a mapped file holds up every change of its mount, deletions included

**State** Open.

**Kind** Hangs and crashes.

**Breaks** S25, Y9.

**Seen** In the round `flood` (seed 940025, at 8b6b0cc). Writes waited for up to 111 s before they got ENOSPC, and the round took 198 s, where it took 16 and 40 s at fd6abf4. Twice all changes of a mount stood still, for 15 and 50 s:
deletions, renames and snapshots. Each stall began and ended with one `pwrite` to a mapped file. The judge excuses delays on a full cluster, so it reported none of this. Nothing was lost.

**Cause** Two fixes meet. [A write waits while room is coming](bug-mount-full-cluster-loses-accepted-writes.md), and on a cluster where anything is being deleted, some always is. And
[each change first has the kernel write back its user's mappings](bug-mount-mapped-store-missing-before-done.md) (`awaitStoresTo` in internal/mount/stores.go). That write-back does not end while a write to the same file waits; we did not trace which lock it waits for.
The reproducer's deletion takes 30 s. It takes none without the `pwrite`, or at fd6abf4.

**Fix** None yet. Proposed: let a write that waits for room let go of its file, so that write-backs pass it. Or give it ENOSPC as soon as a change waits behind it.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/check-full-cluster-holds-up-deleting/run`. It is expected to fail.

**Known issue** On a full cluster, a write can wait for two minutes before it gets ENOSPC. If its file is mapped, that mount's other changes wait too. Delete through another mount.

**Attack**
