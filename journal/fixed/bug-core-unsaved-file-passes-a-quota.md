# A file that is renamed or linked while it is open is judged by its old size, so any amount passes a quota

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model). Line numbers are those of ced2b657.

One thread of one mount writes a file in a scratch directory and, before `close` or `fsync`, renames or links it under a quota of 1 MiB.
Every such file is let in, also when the quota is long overshot: the script ends at 60 GiB, 6,156,000%. An `O_TMPFILE` is always linked while open, so its usual use (write, `linkat`, `close`) meets no quota.
The other way round, a file that has just been shortened to 10 bytes gets EDQUOT in an empty quota.

**Kind** Wrong answer, and other broken promise.

**Promise** S41 to S43 and S57. docs/semantics.md: "A file that is renamed or linked into a quota must fit", an `O_TMPFILE` "must fit then", and one mount in one shot "stops at the limit exactly".

**Needs** Plain use. The file and the new name must be on one shard, as they are within a shot. This is not `meta-open-file-passes-its-new-quota`, where the file grows *after* the link, and whose fix in the client leaves this.

**Seen** 3 of 3 runs (the first with the directories on two shards, where only `O_TMPFILE` passes), 20 of 20 files in each way. The control, with an `fsync` first, is right.

**Cause** The client sends the file's writes and the rename as two steps of one commit. `screen` (internal/meta/shard/quotas.go:115) works out every step's demand before any is applied,
so `addMove` (line 190) takes the size from the stored inode, which lacks the step before. A size of 0 demands nothing, and `quota.Fits` then passes even a full quota.

**Fix** A commit ends before any later step that takes an inode across the edge of a quota. So such a step is always the first of its commit, and is judged by all that came before it.

**Test** `TestAnOpenFileIsJudgedByItsPresentSizeAsItEntersAQuota` in `client`, which failed without the fix.

**Cost** One more round trip for such a rename, or for any link under a quota, if it has unconfirmed writes before it.
