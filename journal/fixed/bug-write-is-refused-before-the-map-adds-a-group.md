# A write got ENOSPC while three stores had room

**State** Fixed.

**Found by** `TestNearlyFullStores` under the race detector, once: `status` was healthy just after an ENOSPC. That schedule cannot be replayed, and 400 seeded fills of the same cluster did not repeat it.
The cause was found by reading, so it is inferred that this was that failure.

**Cause** `status` is healthy only if some group has no member that was full in the last 3 s, and a store that refuses a write for good is full. So the group must have been one that the client did not know.
When every group has a full member, the timeline forms new ones from the stores that have room, or moves one to them. But a client hears from the stores that they are full about a second before the timeline does,
and of the new group up to a second after it. Meanwhile it gave ENOSPC.

**Fix** A refused write waits if the stores that have not refused it could form a group. The client and the planner share that rule (`Map.CanGainRoom`).
Fetching the map before each ENOSPC was rejected, since the timeline may not have heard yet.

**Cost** A write that only three stores without a common group have room for, while the others are not yet full, gets its ENOSPC after 90 s and not at once.

**Test** `TestNoWriteIsRefusedWhileThreeStoresThatShareNoGroupHaveRoom` failed 9 runs of 20 without the fix. `TestNearlyFullStores` is unchanged.
