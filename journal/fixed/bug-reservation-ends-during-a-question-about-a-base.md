# A patch could go back and forth between its base and the stores for ever

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** Suspected by a reader of [the refusal of patches over lost bytes](../bug-patch-of-lost-bytes-ends-the-session.md), before any release had it, and then in a test.
On small stores, and a shard that had given up some version and took 2.5 s to answer, a patch of 2 MiB to a sound file never returned.

**Cause** The same as [with a quota](bug-reservation-ends-during-questions-about-a-quota.md). A write that has reserved room asks about its base again, and a heartbeat gave the unused reservation back meanwhile.

**Fix** The reservation is renewed during that question too, even if the write must first get its lease back.

**Test** `TestAPatchKeepsItsRoomAtTheStoresWhileItAsksAboutItsBase` in `internal/lab/sim`, which fails without the fix.
`TestAPatchKeepsItsRoomAtTheStoresWhenItsLeaseGoesElsewhere` beside it fails without its second part.

**Cost** On a shard that has given up a version, others lack that room for as long as the write waits for its answer or its lease.

**Attack** A second reader broke the first form of the fix, which read from the file's lease whether the shard had losses. If another client took the lease while the write reserved room, that was forgotten.
Beside a rival that wrote every 0.1 s, the patch had not returned after a minute. The write now remembers it, and takes 8 s there.
By reading, the count of such writes is undone on every path, and belongs to the session that made the reservation.
A third reader read that change, and found no fault in it: the word is taken while the lease is held, and losses that begin later cost one more round. Both tests passed 15 runs.
With no quota and no loss, [a slow rival alone has the same effect](bug-reservation-ends-during-a-wait-for-a-lease.md). That is open.
