# One step of files with very many links holds up a shard's other users

**State** Open.

**Known issue** Hang or false error: A client that writes 256 files with thousands of hard links each holds up their shard for up to two seconds at a time.

**Found by** Developers and their second readers (models).

**Seen** In a unit test, the leader admits a step of 250 MiB, where the bound is 64. Applying one [took 1.0 to 1.8 s](weaknesses-and-promises.md#measured).

**Cause** A step of up to 256 files is never refused for what those weigh, since [that cost a mount its session](fixed/bug-security-user-gets-the-mount-refused.md). Nor can it be split, or a snapshot could hold a part of it.

**Fix** None was built. A file's links would have to leave its inode's record, so that a write need not store them again.

**Test** `TestAStepOfFilesWithManyLinksStaysWithinItsWeight` in `internal/meta/shard` is expected to fail.
