# A restore advised missing data beside a whole backup

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Cause** The advice assumed that backups expire oldest first, but `backup expire` takes any.

**Fix** It sends the operator to every other backup first.

**Test** `TestAnOlderBackupIsAdvisedBeforeMissingData` checks the wording. **Cost** None.
