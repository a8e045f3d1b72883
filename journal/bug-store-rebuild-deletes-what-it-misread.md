# A store that rebuilt its index while its disk gave wrong bytes deleted what it had not recognised

**State** Partly fixed.

**Seen** In a test of the engine, reads gave zeros and no error during a rebuild. Seconds later the segments were gone. A bad controller can cause both the damaged index and those reads.

**Cause** What is no record may be padding or a torn tail, so the rebuild passes over it. The segment then looks like garbage.

**Fix** After a rebuild the engine is *wary*, also across restarts: it neither removes nor compacts a segment that it found at its start (`wary.go`). That ends when the store
has caught up, or has no room for what it lacks while its peers have that. Until then, removing `index` has everything read again.

**Test** `TestARebuildThatReadWrongBytesDeletesNothing` in `internal/store/engine/wrongread_test.go`, and `TestARebuiltStoreFreesSpaceOnlyOnceItMissesNothing` in `internal/store`.
Both were seen to fail without the fix.

**Cost** A rebuilt store frees no old space until it has caught up. If it lacks a version that nobody has, that lasts until the version is deleted or given up. A new, empty file, `wary`, says so.
A store catches up only with the groups of which it is a member, so this does not protect what it holds of others.

**Known issue** A store that misread its disk as it started keeps the unread data until it has caught up. But if it is out of room and a peer in each group that it lags in is too, or if it has left the data's group,
it may delete a last copy. If you doubt a disk or controller that may have one, copy the store's directory before you start it.

**Attack** A second reader had a store that was over half full misread everything. It fetched until it was out of room, and then deleted a last copy. That was not known to be without a source,
since one peer was silent, and the same goes for whatever it has yet to list or try. Now such a store makes room only if, in each group that it lags in, another member has everything (`internal/store/wary.go`).
`TestAFullRebuiltStoreMakesRoomOnlyIfAPeerHasWhatItLacks` was seen to fail before. Demanding that without exception was tried, and full stores then wait for each other for ever after a power cut
(`TestStoresThatAreAllOutOfRoomAfterACrashDoNotWaitForEachOther`). So a peer that is out of room too, and knows of nothing without a source, also counts.
`TestFullStoresKeepALastCopyThatOneMisread` shows what that leaves open, and is expected to fail.
