# fsck failed for remains that a shard had trimmed

**State** Fixed.

**Kind** Wrong answer.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A snapshot was deleted while a crew ran on old disks. The right disks brought it back as remains, and `fsck` said that a record was out of reach of its holder. The keeping of remains had made this bug.

**Cause** The other shard had filed its records under an older snapshot, where a diff from the remains would not find them.

**Fix** The audit does not ask that of remains, from which no diff starts.

**Test** `TestFsckPassesRemainsThatAShardHadTrimmed` in `internal/lab/sim`, which failed without the fix.

**Cost** None.
