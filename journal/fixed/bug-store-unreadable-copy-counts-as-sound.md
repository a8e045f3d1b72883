# A copy that the disk could not read was never repaired, and `status` said Healthy

**State** Fixed.

**Seen** A bad extent block in ext4 gave EUCLEAN. The scrub logged it for ever, and no metric moved.

**Cause** Only EIO, a missing or short file and a wrong checksum counted as damage.

**Fix** The list is turned round: every error is damage, except those of the process (`engine.DiskFault`). A failed probe of the disk counts in the metric of damage, so the alert fires.
The mark is [no longer permanent](bug-store-false-damage-drops-the-last-copy.md).

**Test** `TestEveryErrorOfTheDiskIsDamage` in `internal/store/engine`, `TestAProbeThatFailsCountsAsDamage` in `internal/store`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** A passing error that is not on the list costs a needless repair.

**Attack** A second reader reran the reproducer and read the other readers of segments. Two of them trusted a read that gave wrong bytes and no error:
[compaction](bug-store-compaction-copies-a-wrong-read.md) and [a rebuild](bug-store-rebuild-deletes-what-it-misread.md).
