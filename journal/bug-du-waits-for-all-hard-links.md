# After a move, `du` waits for all of a shard's hard links

**State** Open.

**Known issue** Hang or false error: After a directory with hard links is moved, `du` and exact quotas wait while its shard checks all such links.

**Found by** Developers and their second readers (models).

**Seen** In a unit test, the move of a directory with one link leaves work for a thousand unrelated files. It was not timed on a cluster.

**Cause** [No index leads from a directory to the links below it](directory-sizes.md#hard-links).

**Fix** None was built. That index would be a new stored form, which existing shards would have to fill in the background.

**Test** `TestAMoveDoesNotWaitForTheHardLinksOfOtherTrees` in `internal/meta/shard/sums` is expected to fail.
