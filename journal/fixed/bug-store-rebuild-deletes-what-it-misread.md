# A store that rebuilt its index while its disk gave wrong bytes deleted what it had not recognised

**State** Fixed.

**Seen** In a test of the engine, reads gave zeros and no error during a rebuild. Seconds later the segments were gone. A bad controller can cause both the damaged index and those reads.

**Cause** What is no record may be padding or a torn tail, so the rebuild passes over it. The segment then looks like garbage.

**Fix** After a rebuild the engine is *wary*, also across restarts: it neither removes nor compacts a segment that it found at its start (`engine/wary.go`). Until that ends, removing `index` has everything read again.
It ends when every group of which the store may have missed something is accounted for (`internal/store/census.go`), and no recovery awaits acceptance:

- A member that has caught up has accounted for its group.
- A member that is out of room or lacks a source takes a *census*, and so does a former member. It lists what the shards name, and finds each version in its own index or in a peer's. That needs no room, and one page of memory.
- For any other group it takes the word of a member that has caught up, or else a census. After a rebuild that means all groups. After a replay it means those that have changed since a map whose position the index has kept.

Two earlier fixes went by the peers' status alone, which cannot tell "out of room" from "has no source". The first left full stores waiting for each other for ever, and the second let them delete a last copy.

**Test** `TestARebuildThatReadWrongBytesDeletesNothing` in `internal/store/engine/wrongread_test.go`, and `TestARebuiltStoreFreesSpaceOnlyOnceItMissesNothing` in `internal/store`.
Both were seen to fail without the fix.
`TestFullStoresKeepALastCopyThatOneMisread` and `TestAStoreThatHasLeftAGroupKeepsALastCopyThatItMisread`, there too, were seen to fail without the census.

**Cost** A rebuilt store frees no old space while any group has a version that no store which is up has, until that is back, deleted or given up. Nor does it while a shard that it must list is away, or a recovery has yet to be accepted.
A census lists a group once more. One that fails is repeated after 10 s, or ten times as long as it took. An empty file, `wary`, marks the state. The index has a new key, which an older one may lack.
Giving a version up ends this protection for it: that is how an operator gets the space back.

**Attack** A second reader had a store that was over half full misread everything, and it deleted a last copy. `TestAFullRebuiltStoreMakesRoomOnlyIfAPeerHasWhatItLacks` shows that case,
and `TestStoresThatAreAllOutOfRoomAfterACrashDoNotWaitForEachOther` the opposite danger. A third reader saw the census's tests fail without it, and read it for stores that vouch for each other, groups that change and a pending recovery.
A census takes only a peer's index for proof, and accepting a recovery needs no room. They also read one gap: a disk that misreads the replay of all that it has of a group, and is
[given a new id](bug-store-two-stores-with-one-id.md) at the same start, took no census of that group unless the group had changed. Such a disk now first forgets its map's position, and so doubts every group
(`TestADiskThatIsGivenANewIdKeepsALastCopyThatItMisread`, which failed first). A fourth reader only read that change, for a crash between its steps, and found nothing.
