# A store whose index fell back to an older state lost the versions that had been compacted since

**State** Fixed.

**Seen** In a test of the engine, with an older copy of the index. Pebble opens an older state without a word if the end of its manifest is damaged.

**Cause** The replay leaves a moved blob at its old place, which was gone, and the new copy was taken for garbage.

**Fix** A replay that meets the copy of a blob whose old place is gone turns into [a rebuild](bug-store-index-rebuild-discards-sound-bytes.md).

**Test** `TestAnIndexFromBeforeACompactionLosesNothing` in `internal/store/engine/rebuild_test.go`, which was seen to fail without the fix.

**Cost** None known.

**Attack** A second reader looked for needless rebuilds, in 100 random histories with power cuts right after compactions, and found none.
