# Two mixed takes are safe if the range has grown between them

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** A shot was complete at 1001-1010. With the range 1001-1012, the second take had written 1006-1012.

**Cause** Earlier takes were held to today's range, so the first never counted as complete.

**Fix** A take also counts as complete by the range that its snapshot keeps. If that keeps none, or `--range` is given, any run without a gap does. Mixed takes and emptied passes share that test.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts. The original reproducer passes.

**Cost** Without a kept range, a task that is tried again and rewrites whole frames can need `--mixed`. With no snapshot of the first take the case makes the same calls as such a task, and passes.
