# A store that was restarted more often than its scrub takes never checked its last groups

**State** Fixed.

**Seen** In the simulation, with a pass of three minutes and a restart every two, 3 to 7 of 17 rotten copies were still there after 24 minutes, and `status` said "Healthy". A pass over 16 TB takes 6 to 44 days.

**Cause** The scrub kept its place only in memory.

**Fix** It saves its place every minute, and the end of its rest after a pass, in `STORE.scrub`. If that file is lost or damaged, or its time is too far off, a pass begins anew. This is from [the refused work](../refused-work.md).
No metric tells the age of the last whole pass.

**Test** `TestALongScrubGoesOnAfterARestartAndThenRests` in `internal/store`. It failed with the saved place ignored. The original reproducer says "right".

**Cost** One small file in a store's directory, which an older release ignores. A restart no longer begins a pass at once on a store whose passes take over a minute.

**Attack** A second reader found that the saved place is never ahead of what has been checked. The reproducer says "right" again.
The unit test counts reads and mends nothing, so `TestScrubReachesEverythingDespiteRestarts`, which had been deleted, is back as an ordinary test. It passes.
