# A short outage of the servers cost a sound mount its mapped write

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check, and one of the mount's fixes (both models).

**Seen** Two sound mounts wrote different bytes of one page, and the stores or the metas were away for 6 s. The second got EIO from `msync`. It came with [pages under the lease](../mapped-pages-under-the-lease.md).

**Cause** A fill went on without the lease after 3 s, and a reclaim gave the lease up after 10 s, both by the clock.

**Fix** Both ask the shard, with the new call `Recall`. A fill goes on only if the holder is silent while the servers work, and a reclaim counts only the time that counts towards its fence.
We weighed the age of the recall in place of silence. But stores count as down only after seconds, and the fill would have given way by then.

**Test** `TestOnlyASilentHolderLeavesAFillWithoutTheLease` and `TestOnlyTimeInWhichTheServersWorkEndsAReclaim` in `internal/lab/sim`, which failed without the fix. The reproducers say "right", with the stores and with the metas away.

**Cost** A fault in a file that is open with `O_RDWR` waits as a write would, until the fence, if the holder reaches the metas but no store, if it fell silent under an earlier leader, or if the leader runs the last release.
