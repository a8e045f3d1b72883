# A write can get ENOSPC while there is room

**State** Fixed.

**Found by** second readers of two earlier fixes (models): [silent stores](bug-stores-all-fall-silent.md) and [reservations](bug-reserving-stalls-with-room-free.md).

**How it showed.** Of four stores, the metas cannot call one, and one is full. A write gets ENOSPC, though clients can reach three with room. It also does if its mount's log is
held up for 90 s, or its credential's share of the reservations stays used up for that long.

**Cause.** A store that the metas cannot call stays silent unless a group lacks a quorum, and a full store counts towards that. In the other cases the wait for room ends by the clock, whatever it waits for.

**Fix.** Counting only groups with room made that write succeed, but gave the full store's groups to one that perhaps nobody could call.
So a silent store now asks up to five stores in other failure domains to call it back. Only if they can does it take part for the sake of its room.

A store that refuses a new write also says whether it would be far from full without its reservations. If a group's members all say so, that time does not count towards the 90 s.

**Test.** `TestAWriteFindsRoomBesideASilentAndAFullStore` and `TestAWriteWaitsForFreeRoomHoweverLongItIsReserved`.
Two older tests demanded the false ENOSPC. They keep their limits, in cases where it is true: the store in `TestAStoreThatNobodyCanCallDoesNotSpeakForLackOfRoom` is now cut off from clients and stores too,
and `TestWritesThatQueueForRoomAreRefusedAsSoonAsOneAlone` first nearly fills its cluster.

**Cost.** A write waits without limit while others on its credential keep its share reserved. It can be interrupted.
Within one margin of being full, reserved room still counts as about to be used, and the 90 s apply.
