# A disk that gave wrong bytes for a moment spoilt a sound copy for good

**State** Fixed.

**Seen** In a test of the engine, reads gave zeros and no error while a segment was compacted. Afterwards the version failed its checksums, and its sound bytes had been deleted.

**Cause** Compaction copied blocks and their checksums without comparing them.

**Fix** It checks each block, and leaves the segment where it is if one fails. It tries again later.

**Test** `TestCompactionDoesNotMakeAWrongReadPermanent` in `internal/store/engine/wrongread_test.go`, which was seen to fail without the fix.

**Cost** One CRC for each block that is moved. A segment with real rot is not freed until the scrub has had that copy replaced, and compaction warns of it meanwhile.

**Attack** A second reader left real rot in eight segments. They were the best victims, and took every turn, so a sound segment was never compacted.
Now the segments that have failed least go first. `TestRottenSegmentsDoNotKeepOthersFromBeingCompacted` was seen to fail without that. Another reader read that change, and found nothing.
