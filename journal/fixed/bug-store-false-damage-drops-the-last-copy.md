# A store that returned with an intact copy of a given-up file deleted it, because it once had a read error

**State** Fixed.

**Seen** The last copy lay behind a bad cable. The operator gave the file up, mended the cable, and the store dropped the version as it started.

**Cause** One read error set a mark that nothing cleared, and a store dropped any marked version that had been given up.

**Fix** A version that was given up is no longer wanted, but stays until its last name goes. The scrub and `fsck` read marked versions again, and take the mark off
if all is sound. The shard is then told that the version is found. `fsck` does not count the damaged copies of a given-up version as a problem.

**Test** `TestAGivenUpCopyThatSeemedDamagedIsKeptAndFoundAgain` in `internal/store`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** A damaged copy takes its space until its files are deleted, and compaction cannot free a segment that it cannot read.

**Attack** A second reader reran the reproducer, and read every caller of `drop`: none drops a version for its mark. But the same bad cable could still destroy the copy
[through compaction](bug-store-compaction-copies-a-wrong-read.md), which is now fixed.
