# A writer that is killed during an outage leaves a finished file

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** With the metas paused for 1.5 s, half a trusted cache was safe.

**Cause** The marking ran in the dying caller's context, which ends after half a second.

**Fix** It runs in the session's, and the file keeps its mark until it is done.

**Test** `TestAFileWhoseWriterDiesInAnOutageStaysUnfinished` in client. The original reproducer passes.
