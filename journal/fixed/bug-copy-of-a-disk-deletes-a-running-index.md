# A copy of a store's disk deleted the running store's index

**State** Fixed.

**Found by** An independent tester of the stores (a model), by reading.

**Seen** In a test of the engine. The copy was started on the same machine without `--index`, with another, or from before the index had moved.

**Cause** An index is named for its disk's salt, which a copy shares. A start moved or removed it without asking for its lock.

**Fix** A start leaves an index alone whose lock is held. It builds its own, or fails if that would have the same path.

**Test** `TestACopyOfTheDiskLeavesTheIndexOfARunningStoreAlone` in `internal/store/engine`. Three of its four cases fail without the fix.

**Cost** None. While the original is down, the copy still takes its index, which costs the original a rebuild.

**Its tester** (a model) tried four kinds of copy, and found nothing.
