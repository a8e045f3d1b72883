# A store into another mount's append was dropped without an error

**State** Fixed.

**Seen** Another mount lengthened a file, and a program stored into the new bytes of its mapped last page. `msync` succeeded, and the store was gone, 20 times of 20. It needs no race.

**Cause** The page came in under the lease, with the new bytes. A page fault asks for no size, so the kernel kept the old one, and cut the write-back there.

**Fix** The fill [raises the size first](../size-before-the-page.md). If it cannot, it fails, so no page is ever given with bytes beyond the size.

**Cost** A rare SIGBUS, or EINTR from a cached `read`, where that rise waits for the very page.

**Test** "a store into another mount's append is saved" in `TestAWriteBackLosesNothingBeyondTheKernelsSize` fails without the fix. `TestAFillFailsUnlessTheSizeIsKnownToCoverItsBytes` has the failures.
