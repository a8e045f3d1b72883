# Overwriters fill the stores with garbage that cannot be freed, hang for 90 s, and lose their accepted writes

**State** Fixed.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). The loss is admitted only for a disk that another program fills. Here no program does, and all the files fit easily.

**Needs** No fault. Many mounts overwrite the same bytes quickly, and what they accept before they hear "full", up to 64 MiB each, exceeds all the free space. That takes a small or nearly full cluster.

**Seen** In every run, in the first round. 16 mounts each overwrite one file of 1 MiB, on three stores of 64 MiB. Nearly all saves wait for 90 s and are lost. Written once each, the same files take 0.2 s.
During the wait each store held 16 committed versions and 42 uncommitted ones. The clients still wanted only 4 of those 42. With 12 mounts and stores of 128 MiB nothing was lost.

**Cause** A deadlock: the stuck write needs room, and the garbage that has the room can go only after the stuck write. A client frees abandoned versions by one number, `Settled`, below which it needs nothing.
A stuck job keeps that at its first number (client/internal/writelog/commit.go:74), so all that is abandoned afterwards stays `committable` (internal/meta/shard/guard.go:71). That includes the copy which a failed try leaves on one store, since each try has a new number (client/internal/stores/stage.go:187).
Not even the garbage below the floor goes: `tend` is silent unless all of it is below (log.go:260), and its entry would queue behind the stuck one. (Line numbers are those of 34e1abb.)

**Fix** Under [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), each version that a write can cause is charged before the write is accepted, and one that was cancelled counts until it must have arrived. So no job is stuck, the floor moves, and the garbage goes.
A writer that is refused first commits its log. A job that is refused all the same no longer leaves a copy with each try: it asks the stores until a quorum has room.

**Test** `TestOverwritersOnASmallClusterAreNeitherRefusedNorStuck` and `TestAcceptedWritesOutlastAnotherProgramThatFillsTheDisks` in `client/room_test.go`. They failed without the fix, the first with ENOSPC. The original reproducer passes.

**Cost** Overwriters go at the pace at which garbage is freed. In the reproducer the slowest save takes 40 s.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes.
