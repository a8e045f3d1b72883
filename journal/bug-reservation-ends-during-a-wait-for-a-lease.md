# A large write can go back and forth between its lease and the stores while a slow rival writes

**State** Open.

**Kind** Hangs and crashes.

**Breaks** S13.

**Seen** By reading [the fix for a question about a base](bug-reservation-ends-during-a-question-about-a-base.md), and then in 5 simulated runs of 5. The stores were small, reservations were answered 0.3 s late, and commits arrived 2.5 s late.
Beside another client that wrote to the same file every 0.1 s, a write of 2 MiB had not returned after a minute. There was no quota, and no loss.

**Cause** A write that is larger than its session's allowance lets its lease go while it reserves room. If the lease takes longer than a heartbeat to come back, the unused reservation is given back, and the write starts again.
`placeKeepingRoomLocked` in `client/room.go` keeps the room only under a quota, or on a shard with losses. The write has not been accepted, so nothing is lost.

**Fix** None is in. With that condition dropped, so that every write but a write-back keeps its room, the test passed 5 runs of 5. No other test was run with that change, and it was found too late to put it through the fault tests.
It would keep room from others for as long as any such write waits for its lease. By reading, a write-back can go round in the same way; that was not tried.

**Test** `TestAWriteKeepsItsRoomAtTheStoresWhileASlowRivalHasItsLease` in `internal/lab/sim/contested_room_test.go` is expected to fail.

**Cost** None.

**Known issue** When the stores have little room, a large write can wait for as long as another mount, whose commits take over a second, keeps writing to the same file.

**Attack** There is no fix to attack.
