# A flipped bit in an archive file's footer crashed the leader

**State** Fixed.

**Found by** An independent tester of the metas' replication (a model). A unit test gave the lead.

**Seen** Either of two bits in the footer's version made `Archive.Read` panic.

**Cause** No checksum covers that version, and Pebble then reads the blocks in the wrong format.

**Fix** A file must have the one format that the archive writes. Any other counts as damaged, and is removed.

**Test** `TestNoFlippedBitInAFooterCrashesAReader` in `internal/meta/replica/archive`.

**Cost** None.
