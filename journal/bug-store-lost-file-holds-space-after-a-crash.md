# While a file is lost, stores that have crashed do not free the space of deleted files

**State** Open.

**Seen** In the simulation: three stores had lost one file, were filled, and were killed and started. All other files were deleted, and writes still gave ENOSPC. Without the crash, or without the loss, they succeed.

**Cause** It is the price of [keeping what a replay may have misread](bug-store-wrong-read-after-a-crash-discards-records.md). A store that lacks a version never catches up, and cannot tell that the version was lost before the crash.
So it keeps every old segment, and the planner counts their garbage as room. By the code, a shard that is away does the same until it is back.

**Fix** None was tried. A time limit would bring the loss of data back. A store could record what it lacks at each checkpoint, and after a crash not wait for those versions.
The trap: it may have fetched one of them since, and a long list is never all in memory. For now `status` and the manual say what is held back.

**Test** `TestCrashedStoresFreeSpaceThoughAFileWasLostBefore` in `internal/lab/sim`. It is expected to fail. `TestCrashedStoresFreeSpaceOnceWhatIsLostIsGivenUp` shows the way out.

**Known issue** While data is lost, a store that should hold it frees no space from before its last crash, so deleting files may not end ENOSPC. Run `fsck --give-up`.
