# A rollback does not fail a task that has made its inner live directory anew

**State** Fixed.

**Seen** After `rm -rf render && mkdir render`, a rollback took one of the task's frames away and named no task. It exited with 0.

**Found by** An independent tester of the connectors (a model).

**Cause** The mount told the timeline only of the directories that the task had begun with.

**Fix** It also tells of those that the task has made or moved to a path that it has named, and does so at once.

**Cost** One call to the timeline for such a `mkdir` or rename.

**Test** `TestCases/overtaken`, in `internal/lab/e2e/takes`.
