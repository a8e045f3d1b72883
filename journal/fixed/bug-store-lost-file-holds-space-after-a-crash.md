# While a file is lost, stores that have crashed do not free the space of deleted files

**State** Fixed.

**Seen** In the simulation: three stores had lost one file, were filled, and were killed and started. All other files were deleted, and writes still gave ENOSPC. Without the crash, or without the loss, they succeed.

**Cause** It is the price of [keeping what a replay may have misread](bug-store-wrong-read-after-a-crash-discards-records.md). A store that lacks a version never catches up, and cannot tell that the version was lost before the crash.
So it keeps every old segment, and the planner counts their garbage as room. By the code, a shard that is away does the same until it is back.

**Fix** A store that is not wary lists, in its index, each version for which it has found no source (`engine/lacking.go`). No replay can have missed those, so [the census](bug-store-rebuild-deletes-what-it-misread.md) passes over them.
Before the record of a listed version is written, the list is emptied and the index made durable. So the list is true after any crash, and it need never be in memory.

**Test** `TestCrashedStoresFreeSpaceThoughAFileWasLostBefore` in `internal/lab/sim`, and `TestALossBeforeACrashHoldsNoSpaceBack` in `internal/store`. Both were seen to fail without the fix.
`TestALostVersionThatCameBackJustBeforeACrashIsKept` covers a version that was fetched after it was listed.

**Cost** About 50 bytes of index for each lost version, and one checkpoint when the first of them comes back. The stores' format keeps its number: an older index merely has no list.
Space is still held back where the store cannot know that it lacked the version: if its last checkpoint, of up to 20 s before the crash, did not list it, if its index was rebuilt, or while a shard is away.
It may then have the last copy, and freeing the space would bring the loss of data back. `status` and the manual say so.

**Attack** A second reader saw the simulation's test fail without the list, and read the orders of listing, writing, emptying and crashing. None leaves a written version listed.
The return of one version empties the whole list, and a wary store cannot fill it again. That only holds space back.
