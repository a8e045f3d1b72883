# The snapshot of a user's sync had directories that the sync had already made writable

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** After the undo, her published directories were writable. The snapshot also had the run's temporary files, and whatever it had added.

**Cause** The walk unlocked each directory as it entered it, and took the snapshot only at the first loss.

**Fix** A draft is taken before the first change of any kind, and named before the first loss. A directory is unlocked only when a name in it is to change, and that counts as a loss. See [the decision](../copies-that-cannot-mislead.md).

**Cost** A run that only adds takes a draft, and leaves a snapshot if it lasts over a minute.

**Test** `TestSyncLosesNothingInRealmfs`, "a user's read-only directories are kept" and "the snapshot has nothing of the copy".
