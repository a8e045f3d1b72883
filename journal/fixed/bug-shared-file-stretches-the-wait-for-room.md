# The writers of one file waited twice as long for ENOSPC

**State** Fixed.

**Found by** the author of [an earlier fix](bug-queue-for-room-stretches-the-wait.md) (a model), in the round `flood`.

**How it showed.** On a nearly full cluster, a write to a file that several mounts write waited for 179 s, where 90 are documented.

**Cause.** Each writer hands the lease on after an attempt to get room. Its wait to get that back did not count.

**Fix.** It counts if the last attempt found room scarce (`seekRoomLocked` in `client/space.go`). ENOSPC still takes a refusal of the write's own.

**Test.** `TestWritersOfOneFileAreRefusedAsSoonAsOneAlone`.

**Cost.** Such a write is refused after 90 s, where a longer wait might have found room.
