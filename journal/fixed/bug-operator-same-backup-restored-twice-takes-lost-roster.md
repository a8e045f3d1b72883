# A backup that was restored a second time took the first restore's seats and shards, and did not start

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** A meta that had joined after the first restore still ran. The restored metas took its roster.

**Cause** A restored member believed any roster that named its backup.

**Fix** It takes its first roster only from the running timeline, or from a member of its own crew's era.

**Test** `TestRunbookTheSameBackupIsRestoredTwice` in `internal/lab/sim`. The reproducer says "right".

**Cost** A restore takes a second or two longer.
