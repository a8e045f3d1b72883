# A write can get ENOSPC while there is room

**State** Open.

**Found by** second readers of two earlier fixes (models): [silent stores](bug-stores-all-fall-silent.md) and [reservations](bug-reserving-stalls-with-room-free.md).

**How it shows.** Of four stores, the metas cannot call one, and one is full. A write gets ENOSPC, though clients can reach three with room. It also does if its mount's log is
held up for 90 s, or its credential's share of the reservations stays used up for that long.

**Cause.** A store that the metas cannot call stays silent unless a group lacks a quorum, and a full store counts towards that. In the other cases the wait for room ends by the clock, whatever it waits for.

**Fix.** None has been tried since. Counting only groups with room made that write succeed, but gives the full store's groups to one that perhaps nobody can call.

**Test.** `TestAWriteFindsRoomBesideASilentAndAFullStore`, marked as expected to fail, for the first case. `TestASilentStoreDoesNotSpeakForLackOfRoom` pins today's answer, and must go with the fix.
