# On a full cluster, one write to a mapped file held up every change of its mount, deletions included

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In the round `flood` (seed 940025, at 8b6b0cc). Writes waited for up to 111 s before they got ENOSPC, and the round took 198 s, where it took 16 and 40 s at fd6abf4. Twice all changes of a mount stood still, for 15 and 50 s:
deletions, renames and snapshots. Each stall began and ended with one `pwrite` to a mapped file. The judge excuses delays on a full cluster, so it reported none of this. Nothing was lost.

**Cause** Two fixes meet. [A write waits while room is coming](bug-mount-full-cluster-loses-accepted-writes.md), and on a cluster where anything is being deleted, some always is. And
[each change first has the kernel write back its user's mappings](bug-mount-mapped-store-missing-before-done.md) (`awaitStoresTo` in internal/mount/mappings.go). That write-back waited for `pages.order`, which the write held for all of its wait.
The reproducer's deletion takes 30 s. It takes none without the `pwrite`, or at fd6abf4.

**Fix** A write lets go of its file while it waits for room (`Write.StepAside`), and afterwards begins again as if its request had only just come. Write-backs pass it, and may take the stores' margins.
The write itself still waits for up to 90 s while room is said to be coming, and its attempts come on top of that. That is by design.
A cached write does not let go, since [that tore it](../bug-write-back-saves-part-of-a-waiting-write.md). A write-back could leave out its bytes, but would then also leave out the earlier stores that they have covered.
So once a write-back waits behind it, it asks for room as that write-back would, and may take the margins (`Write.HoldsUpWriteBack`). The rest of a write that has begun still gives up after keeping others waiting for 8 s, or it would cost a fence.
If even the margins are gone, the write-back could not go on by itself either: that is [another bug](../limits/bug-deleting-waits-behind-writes-without-room.md).

**Test** `TestAWriteThatWaitsForRoomHoldsUpNoDeletion` in `internal/lab/e2e`, which fails without the fix. The first reproducer's deletion now takes no time.
For cached writes there are `TestACachedWriteThatWaitsForRoomHoldsUpNoDeletion` beside it, and `TestAWriteThatHoldsUpAWriteBackGetsRoomAsThatWould` and `TestAWriteThatHasBegunCostsNoFenceThoughItHoldsUpAWriteBack`
in `client/room_faults_test.go`. Each fails without its part.

**Cost** Each write-back that waits lets a piece of a cached write, of up to 508 KiB, into the margins.

**Attack** A second reader found, and showed on a real mount, that [a write-back saved part of a cached write](../bug-write-back-saves-part-of-a-waiting-write.md).
The rest was only read. The nodes are locked again in the same order and without the client's lock, on every way out, and the basis is taken afresh.
A truncation never needed these locks, and a write-back could already come between two pieces.
Another reader found no fault in the part for cached writes. Without `HoldsUpWriteBack`, its test's deletion took 179 s.
