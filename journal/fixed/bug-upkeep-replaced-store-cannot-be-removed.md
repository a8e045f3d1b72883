# A dead store that had been replaced could not be removed

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** `stores remove` said that 44 MiB would have to move, though the store was in no group. The cluster stayed unhealthy.

**Cause** The check counted the store's last report.

**Fix** For a store that is down, it counts the groups of which that is still a member.

**Test** `TestADeadStoreNeedsRoomOnlyForWhatItStillHas`, which failed before.

**Cost** None.
