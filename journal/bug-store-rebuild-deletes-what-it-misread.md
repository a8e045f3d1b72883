# A store that rebuilt its index while its disk gave wrong bytes deleted what it had not recognised

**State** Fixed.

**Seen** In a test of the engine, reads gave zeros and no error during a rebuild. Seconds later the segments were gone. A bad controller can cause both the damaged index and those reads.

**Cause** What is no record may be padding or a torn tail, so the rebuild passes over it. The segment then looks like garbage.

**Fix** After a rebuild the engine is *wary*, also across restarts: it neither removes nor compacts a segment that it found at its start (`wary.go`). That ends when the store
has caught up, or has no room for what it lacks while none of that is known to be without a source. Until then, removing `index` has everything read again.

**Test** `TestARebuildThatReadWrongBytesDeletesNothing` in `internal/store/engine/wrongread_test.go`, and `TestARebuiltStoreFreesSpaceOnlyOnceItMissesNothing` in `internal/store`.
Both were seen to fail without the fix.

**Cost** A rebuilt store frees no old space until it has caught up. If it lacks a version that nobody has, that lasts until the version is deleted or given up. A new, empty file, `wary`, says so.
A store catches up only with the groups of which it is a member, so this does not protect what it holds of others.

**Attack** None yet. A second reader made this fix.
