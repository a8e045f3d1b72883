# A write could go back and forth between its quota and the stores for ever

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By reading [the fix for holes](bug-quota-overshot-through-holes.md), before any release had it, and then every time in a test. On small stores, while the shards could not hear of each other's usage, a write far beyond the end never returned.

**Cause** A write that has reserved room at the stores checks its quota again. That now takes two questions, of 1 s each if a shard is down, and a heartbeat gave back an unused reservation after 1 s.

**Fix** A heartbeat renews the reservation while a write that has sought room is on its way back through a quota.

**Test** `TestAWriteKeepsItsRoomAtTheStoresWhileItAsksAboutAQuota` in `client`, which fails without the fix.

**Cost** Others lack that room for as long as the write waits for its answers or its lease.

**Attack** By its author: write-backs keep no reservation in this way. Files without a quota did not either, [which was a bug](bug-reservation-ends-during-a-wait-for-a-lease.md).
A second reader read it, and found no fault. The count falls on every return, and in the session in which it rose. The room that is kept makes no cycle of waits, since a write that waits for room lets its lease go, or fails after 8 s if it has begun.
The wait for the lease, and so the cost above, can last [30 minutes](../bug-claimed-slow-link-keeps-a-lease.md).
