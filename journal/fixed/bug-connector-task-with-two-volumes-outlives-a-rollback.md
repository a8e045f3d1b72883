# A task with two volumes of one mount outlives a rollback, and exits with 0

**State** Fixed.

**Seen** The rollback said that it had stopped the task, which wrote on.

**Found by** An independent tester of the connectors (a model).

**Cause** `pin` begins a task at each mount point, and the later must run in the earlier. The mount remembered for 100 ms that the thread had no task. After a remount, the order of the two was that of a map.

**Fix** A new task empties that memory, and a search that it has overtaken is not remembered. A process keeps the task that runs in its others.

**Cost** None that we could measure.

**Test** `TestCases/overtaken`, in `internal/lab/e2e/takes`.
