# A stalled writev keeps its thread's finished writes out of a snapshot

**State** Fixed.

**Kind** Wrong answers.

**Breaks** B3, S3.

**Seen** A thread wrote a page. It then began a `pwritev` of 100 buffers at the same offset, whose source stalled. Another thread wrote and synced `done`. A snapshot had `done`, and not the page.

**Cause** Procfs shows where the stalled call began. With over 64 buffers, any short piece from there on could be its own (`endsWithLocked`, internal/mount/runs.go), so the finished write is left out of the commit with it.

**Fix** The mount reads the call's list of buffers. A short piece can be that call's only if its bytes lie on as many pages as a request has room for. Treating the call as untraced would have cut it after a stall of 3 s.

**Test** `TestAStalledWritevTakesNoFinishedWriteAlong`, which used to be marked.

**Cost** One more read of the caller for each look at a stalled `writev`.

**Attack** An independent tester (a model) took 614 snapshots beside such calls, and none was torn.
