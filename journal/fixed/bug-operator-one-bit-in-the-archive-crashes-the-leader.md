# A flipped bit in an archive file's footer crashed the leader

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model). Another's unit test had given the lead.

**Seen** The leader panicked just as an absent meta returned, and the damaged file stayed.

**Cause** No checksum covers the format's number, and Pebble then reads the blocks in the wrong format.

**Fix** The panic becomes an error, so the file is removed. The first fix accepted only today's format, which would have dropped the archives of earlier releases.

**Test** `TestNoFlippedBitInAFooterCrashesAReader` in `internal/meta/replica/archive`. The reproducer says "right".

**Cost** None.
