# On a mount that is limited to a subtree, a snapshot loses a file for good

**State** Fixed.

**Seen** A shot left a limited mount's subtree and came back. A name in one of its snapshots that was asked for in between gave ENOENT on that mount
from then on.

**Cause** `Lookup` took ESTALE for an absent name, and let the kernel keep absences in snapshots for a year. But ESTALE is also how a shard hides what
is outside the subtree at present.

**Fix** The kernel keeps an absence only if the shard has said that the name is absent. After ESTALE, from the directory's shard or the file's, the
answer is the error ENOENT, which it does not keep.

**Test** `TestWhatHasLeftAMountsSubtreeIsNotTakenForAbsent` in `internal/lab/e2e/subtrees_test.go`. It fails without the fix, and the original reproducer
passes.

**Cost** Each lookup inside a deleted snapshot asks a shard again.

**Attack** A second reader read `Lookup`, reran the test, and found no other absence that the kernel keeps there. The listing of `.snap` had a like fault:
see [the listing that ended early](bug-reads-listing-of-deleted-snapshot-ends-early.md).
