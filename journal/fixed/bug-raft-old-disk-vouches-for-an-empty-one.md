# In a crew of five, an old disk vouched for an empty one

**State** Fixed.

**Found by** An independent tester of the metas' replication (a model).

**Seen** A, B and C confirmed a save. With C cut off, A restarted on an old disk and B on an empty one. The file gave ENOENT in 3 of 3 runs, and stayed lost when C returned with it.

**Cause** A poll counted every answer that was not from an empty disk, also that of a member which did not trust its own disk yet.

**Fix** An answer says whether its member is proven, and a poll can do without a member only on the word of a majority of those. The start after a power cut is the one exception: see [the design](../one-voter-for-a-seat.md).
A member whose disk has refused a read now also tries that disk again, before it gives it up on the word of unproven ones.

**Test** `TestR15AnUnprovenDiskVouchesForNobody` in `internal/meta/replica`, also with two old disks, and `TestStandIns` in `internal/lab/sim`. The reproducer says "right".

**Cost** With one meta of five dead, two more that restart at the same moment wait for it, or for an empty one at its address.
