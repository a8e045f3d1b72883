# A shot that has lost a pass is safe if its first frame has another name

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** `thumbnail.exr` was a hard link to `beauty.1001.exr`, and all of beauty was removed.

**Cause** A pass counted as renamed if the inode of one frame was anywhere in the tree.

**Fix** It counts as renamed only if its frames have become a sequence that is checked, and that has at least as many.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** None measured.
