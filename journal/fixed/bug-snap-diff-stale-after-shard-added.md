# After `shards add`, a supervisor with a subtree can no longer diff or roll back from older snapshots

**State** Fixed.

**Seen** After `shards add`, a supervisor with a subtree got ESTALE from a diff or a rollback with an ancestor's older snapshot.

**Cause** A new shard is seeded with the present tree only. In an older snapshot no directory has a parent there, so it took every one for outside the
subtree.

**Fix** A shard remembers the position of its seed (`ShardTotals.joined`). Where it would hide a directory's changed inodes since an older snapshot,
it answers that there are none, which is true of any directory and so tells nothing. No check uses the live tree in place of the missing history.

**Test** `TestAnAddedShardHidesNoOlderSnapshot` in `internal/lab/sim/added_shard_diff_test.go`. It fails without the fix, and the original
reproducer passes.

**Cost** A new field in a shard's totals, within meta disk 7.

**Attack** A second reader only read it. The empty answer is true, since a diff asks for the inodes of the old tree, and the shard has none. A shard that
was added before this fix has no `joined`, so with snapshots that are older than it, the error stays.
