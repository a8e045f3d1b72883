# After two rebuilds of its index, a store could give one version's bytes for another

**State** Fixed.

**Kind** Wrong answers.

**Seen** In a test of the engine that forces the order. A version that had been dropped came back with the bytes of a later one, and passed its checksums. A store is asked for such a version only if it had dropped it on leaving a group, or had lost its segment.

**Cause** A blob's id is the place of its first record. A repair during a side compaction leaves a record in the side segment that names a blob of a *later* segment. If that segment went, a rebuild forgot its number and gave it out again.
A new blob of the same length at the same offset then had the old id, and the next rebuild joined the old record to it.

**Fix** A rebuild puts the log's head beyond every blob that a record names (`internal/store/engine/rebuild.go`). The index keeps the head, and every later rebuild finds it anew.

**Test** `TestARebuildGivesOutNoBlobIdThatARecordNames` in `internal/store/engine/numbers_test.go`. It was seen to fail without the fix.

**Cost** None, and no format changes. An id that has already been repeated is not noticed.

**Attack** Not yet. Try a first rebuild that cannot read the side segment, or an index that is older than the segment that went.
