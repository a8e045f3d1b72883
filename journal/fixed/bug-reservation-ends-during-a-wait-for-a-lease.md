# A large write could go back and forth between its lease and the stores while a slow rival writes

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By reading [the fix for a question about a base](bug-reservation-ends-during-a-question-about-a-base.md), and then in 5 simulated runs of 5. The stores were small, reservations were answered 0.3 s late, and commits arrived 2.5 s late.
Beside another client that wrote to the same file every 0.1 s, a write of 2 MiB had not returned after a minute. There was no quota, and no loss.

**Cause** A write that is larger than its session's allowance lets its lease go while it reserves room. If the lease takes longer than a heartbeat to come back, the unused reservation is given back, and the write starts again.
`placeKeepingRoomLocked` in `client/space.go` kept the room only under a quota, or on a shard with losses. The write has not been accepted, so nothing is lost.

**Fix** That condition is gone, so every write that has sought room keeps it until it is back. A write-back went round in the same way, and now keeps its room too, except while it waits for its credential's share of leases, which may have no end.

**Test** `TestAWriteKeepsItsRoomAtTheStoresWhileASlowRivalHasItsLease` and `TestAWriteBackKeepsItsRoomThereToo` in `internal/lab/sim`, which fail without their fixes.

**Cost** Others lack that room for as long as such a write waits for its lease, which [a slow link can stretch to 30 minutes](../bug-claimed-slow-link-keeps-a-lease.md).

**Attack** None by a second reader. The same path was attacked for writes [under a quota](bug-reservation-ends-during-questions-about-a-quota.md).
