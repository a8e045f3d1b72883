# A remount let go of the lease over dirty mapped pages

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** Another mount wrote a page during the hold of a `remount`, and the mapping's `msync` gave EIO. It came with [pages under the lease](../mapped-pages-under-the-lease.md).

**Cause** The hold gave up the lease of an uncontended file with no reclaim, and asked for it again afterwards.

**Fix** Such a lease stays with the session. The next program asks for it before its first poll, so a recall waits for a reclaim. Reclaiming every file would have cost all pages at each upgrade.

**Test** `TestAFreezeEndsNoLeaseWhosePagesAreStillLent` in `internal/lab/sim`, and `TestMappedPagesHaveTheirLeaseAfterARemount`. The reproducer says "right".

**Cost** The other mount's write waits for the hold.
