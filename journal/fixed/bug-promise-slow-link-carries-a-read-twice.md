# A slow link carries a mount's first read two or three times

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Seen** Over one link of 4 Mbit/s, a first read of 3 objects took 6 and 8 requests, and 164% and 296% of the bytes (A20). ced2b657 does so too.

**Cause** By reading: a store whose reply queues behind other stores' bytes seems silent, so the client asks the next. A mount that has read nothing yet does not know that its link is slow.

**Fix** A large read that begins with no news of the link, from the last 2 s, asks no further store while its own bytes arrive, or those of reads that began with it (`Transfer.BehindOthers`).
One read still tries a second store, since only that tells a store's slow link from the mount's own. If that is slow too, the third is not asked. Both waits end after 8 s. A flow's first transfer now counts in full towards its usual time.

**Test** `TestAFirstReadIsNotHedgedWhileItsFellowFillsTheLink`, and the reproducer of this name in `internal/lab/e2e/reproducers/testdata/fixed`. It allows that one second request, so the link still carries about 165% of a file of three objects.

**Cost** A first read whose first store is slow, and whose second is slow or silent, asks the third up to 8 s later.
