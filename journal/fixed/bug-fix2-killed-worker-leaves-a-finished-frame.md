# A worker that was killed while it filled a mapped frame left it finished

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A forked child kept its descriptor, stored half, and got SIGKILL. The frame was complete. The last release has it too.

**Cause** A dying process loses its mappings before it closes its files, so its close passed for that of one which had unmapped.

**Fix** A mapper that is dying of a signal stays watched.

**Test** `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished`.

**Cost** A worker that had only read, or was idle, leaves the file unfinished too, if a signal other than SIGTERM ends it.
