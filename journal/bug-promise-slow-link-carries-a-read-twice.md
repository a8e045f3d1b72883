# A slow link carries a mount's first read two or three times

**State** Open.

**Found by** An independent tester of the promises (a model).

**Seen** Over one link of 4 Mbit/s, a first read of 3 objects took 6 and 8 requests, and 164% and 296% of the bytes (A20). ced2b657 does so too.

**Cause** By reading: a store whose reply queues behind other stores' bytes seems silent, so the client asks the next. A mount that has read nothing yet does not know that its link is slow.

**Fix** None has been tried. The client could put off a second request while bytes of other stores arrive, but must still get round one store whose own link is slow.

**Test** The reproducer of this name in `internal/lab/e2e/reproducers`.
