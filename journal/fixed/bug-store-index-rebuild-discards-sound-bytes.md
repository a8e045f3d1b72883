# Rebuilding a store's index deleted intact files that had been appended to or patched

**State** Fixed.

**Seen** After ten appends and a compaction, one bit flipped in each store's index. The file gave EIO, and the stores deleted its segments.

**Cause** The rebuild followed the log's order, but compaction moves a blob behind the versions that share it. Those were left out, and their bytes taken for garbage.
So were a version that brought no bytes, once its record's segment had gone, a record with one bad block, and any record that met EIO.
An index that was older than a compaction lost versions in the same way.

**Fix** A rebuild enters every blob first, and then every version (`rebuild.go`). It uses the index itself as its memory, so there is no limit, and starts over after a crash.
A write that brings no bytes gets one of its own, so that compaction carries its description. A record with a bad block comes back as damaged.
A segment that could not be read is marked, and never removed. A replay that finds the index older than a compaction turns into a rebuild.
The damaged index is not kept: it describes places that compaction soon reuses.

**Test** `TestALostIndexLosesNothing`, and the others in `internal/store/engine/rebuild_test.go`.
Each was seen to fail without the fix, and the original reproducer now passes.

**Cost** A rebuild reads the records' headers a second time. A write without bytes reads one block of its base. The format is unchanged.
A version without bytes of its own that an earlier release wrote may still be missing after a rebuild, as may one of length zero. Repair fetches those.

**Attack** A second reader reran the reproducer, and ran 100 random histories that mix writes, compactions, power cuts right after a copy, and rebuilds, which leaves duplicate and partial
copies of blobs. Nothing was lost or left behind, and no power cut caused a rebuild. A shard refuses an object of length zero, so no file needs such a version. A rebuild on a full disk was only read.
The fix did not hold on a disk that [gives wrong bytes](bug-store-rebuild-deletes-what-it-misread.md), nor for [patches of a segment that could not be read](bug-store-unreadable-segment-is-deleted.md). Both are mended.
