# When the cluster fills up, accepted writes hang for 90 s and are then thrown away

**State** Fixed.

**Promise** "ENOSPC comes from the write that is refused, never later" (docs/semantics.md). The same page admits the loss, though for a disk that another program fills.

**Needs** No fault, and no other program. More is under way than the stores' margin when they become full. The margin is at most 1 GiB a store, and each of 4,000 nodes may have accepted 64 MiB for the last groups that have room.

**Seen** With 48 writers on 6 mounts and three stores of 64 MiB, 28 to 41 got EIO from `close` after 90 s. Each loss ends that mount's session, with all its other writes and locks. With stores of 256 MiB, none did.

**Cause** A client accepts bytes unless it has heard that all groups are full (client/write.go:120). Nothing ties the sum over all clients to the margin (internal/store/engine/space.go:62).
After `RoomPatience` (client/internal/stores/stage.go:124) the job fails, and client/stage.go:25 gives up the session. (Line numbers are those of 34e1abb.)

**Fix** Rule R18 of [the architecture](../../docs/architecture.md#space). A write is accepted only against an allowance from the timeline, which the stores' margins back, or a reservation at one group's stores.
All waiting for room is done before the log, so deleting works beside it. A job that finds no room all the same waits without end, and `RoomPatience` is gone. That also removes the limit on B14 for disks that another program fills.

Grants from the timeline alone were rejected: its figures are a second old, and only a store knows its own room. Reservations alone would make every first write wait for the stores.
At first a write that had begun also waited for others' reservations. Each kept its last piece unstaged, so they waited for each other for 90 s. Such a write now waits only for garbage, and never so long that it could be fenced for its lease.

Since a write now waits for garbage, a cluster fills to the brim, and 3 of 36 runs of `TestNearlyFullStores` then ended with a store over 5% from its share: repair had filled its margin, and
groups moved only to stores that were not full. A full store that is over its share may now pass a group into half of another's room. With that, 80 seeds of 80 pass, and `TestAFullClusterRelievesAStoreWhoseMarginRepairHasFilled` in `internal/placement` fails without it.

Room is not certain in these cases, of which none loses a write. Another program takes the disk. Repair uses the margin. A truncation or a restaging sends
an object again. Many cut-off clients hold allowances from a time with fewer sessions. If the margin and the slack do not cover that, the mount's later changes wait too, deletions included, since none may overtake
a write (B3) and the write may not be lost (B14). Those two win over S25's "deleting still works", which then holds for the other mounts only.

**Test** `TestManyWritersFillTheClusterAndLoseNothing`, `TestAcceptedWritesOutlastAnotherProgramThatFillsTheDisks`, `TestRoomThatAClientHasReservedIsKeptWhileItIsCutOff` and
`TestWritesThatHaveBegunDoNotWaitForEachOther` in `client/room_test.go`. They failed without the fix. The original reproducer passes. `TestReservedRoomIsKeptFromOthersUntilItEnds` tests the store's part.

**Cost** Wire 5. A client that outruns its allowance waits for one round trip to a group for each 32 MiB or so, and for each write when the cluster is all but full. A patch counts as its whole object.
Such a client accepts nothing more while it cannot reach two stores of any group. ENOSPC takes up to 100 ms, and can take tens of seconds just after many writers have filled the cluster: the reproducer takes 40 s.
Room that a cut-off client has reserved makes others wait for its fence, if it is the last. A write that has begun can return a short count on a full cluster.

**Attack** A second reader read all of it, and wrote tests in simulation. They found [a fence of a long write that waits, and needless short counts](bug-waiting-for-room-costs-a-fence.md), and [five stalls with room free](bug-reserving-stalls-with-room-free.md), now fixed.
[Deleting behind writes without room](../limits/bug-deleting-waits-behind-writes-without-room.md) and [hostile reservations](bug-hostile-reservations-fill-the-cluster.md) are open. The original reproducer and `torture --rounds full` pass.
Only read: a new timeline leader, the cost of `Log.Footprint`, old allowances, and objects that are sent again uncharged.
`TestNearlyFullStores` still failed 1 run of about 110, now with a store 5.3% under its share: it had no room for a group outside its margin, and no other was far enough over. Any full store may now pass a group into half of
another's room, if that evens them out. `TestAFullClusterGivesMoreToAStoreThatIsUnderItsShare` in `internal/placement` fails without that.
