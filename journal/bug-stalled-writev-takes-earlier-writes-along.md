# A stalled writev keeps its thread's finished writes out of a snapshot

**State** Open.

**Kind** Wrong answers.

**Breaks** B3, S3.

**Seen** A thread wrote a page. It then began a `pwritev` of 100 buffers at the same offset, whose source stalled. Another thread wrote and synced `done`. A snapshot had `done`, and not the page.

**Cause** Procfs shows where the stalled call began. With over 64 buffers, any short piece from there on could be its own (`endsWithLocked`, internal/mount/runs.go), so the finished write is left out of the commit with it.

**Fix** Not tried: treat such a call as untraced, so that commits wait for it, for up to 3 s.

**Test** `TestAStalledWritevTakesNoFinishedWriteAlong` is marked.
