# On a cluster with plenty of room, a write that had to reserve some stalled, or got ENOSPC

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By a second reader of [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), in simulation. Among thousands of sessions an allowance is less than a frame, so any write may meet these:
1. After a partition of 28 s, a write went on only 17 s later.
2. On a slow link, a reservation that waited behind the client's own data was given up and repeated.
3. A client whose stores were slow to answer called 29 of 30 within 8 s. That is how [overloaded stores never recovered](bug-overloaded-stores-never-recover.md).
4. Twelve clients that had each saved 1 MiB and left made a save of 20 MiB wait for 45 s, on stores of 64 MiB.
5. While commits were held up, one-byte writes to a file of 8 MiB got ENOSPC on those stores.

**Cause** (1, 2) The calls had fixed limits, which grew to 30 s. (3) They took no part in the client's caution during an overload. (4) Stores hear only of sessions that were fenced.
(5) A patch counts as its whole object, and the question whether waiting would help included the whole log.

**Fix** The limits count only silence, and grow to 2 s, or 8 s during an overload. A group that is silent counts as stuck. A client gives its room back as it leaves. A new write asks only whether it would fit by itself.

**Test** In `client/room_faults_test.go`: `TestAWriteThatNeedsRoomGoesOnSoonAfterAPartition`, `TestAReservationKeepsItsPlaceOnASlowLink`, `TestAClientThatNeedsRoomDoesNotRushFromOneOverloadedStoreToTheNext`,
`TestAClientThatLeavesGivesItsRoomBack` and `TestAWriteIsNotRefusedForTheRoomThatItsOwnLogMayNeed`. They failed without the fix.

**Cost** None measured. Giving back is not confirmed, so a store that misses it keeps the room for 45 s. In (5), a log that is held up for 90 s on end still brings ENOSPC.

**Attack** A second reader found nothing. Run in simulation, and not kept as tests: stores were paused for 20 s between the pieces of a write whose lease was wanted, and each piece had to reserve.
With one of three or two of five paused, no piece waited. With two of three, the write went on as soon as they did. None got ENOSPC, and no session was lost.
Only read: `hoped`, which decides whether to wait and never grants room, and the giving back. The tests above were run again, but not with the fix taken out.
