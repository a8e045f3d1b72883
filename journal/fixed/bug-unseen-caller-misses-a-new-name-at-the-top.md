# With read leases, a container's mount could miss a new name at its top

**State** Fixed.

**Found by** One failure of `TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid`. It came with [the walks that trust no clock](../limits/bug-hidden-hypervisor-gets-leases.md), and was in no release.

**Seen** A `stat` gave ENOENT for a path that another mount had made (S7).

**Cause** Hidden callers share the latest walk, which a path's first `GETATTR` begins. With leases the kernel keeps the top's attributes, so a lookup there went by an older walk, and could overtake a recall.

**Fix** Such a lookup begins a walk, as it does for a visible caller.

**Test** `TestAnUnseenCallerFindsEachNewNameAtTheTop`, which failed 3 times of 3 without the fix. No tester has tried it yet.

**Cost** A round trip for that lookup.
