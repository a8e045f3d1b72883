# A task whose frame is redirected loses it to a rollback, and exits with 0

**State** Fixed.

**Seen** `realmfs pin ... >render/f.1` counted as a task that only reads.

**Found by** An independent tester of the connectors (a model).

**Cause** Changes were noted at an open, and the shell had opened this file before the task began.

**Fix** A write through a handle that was opened outside the task counts as its change. A mapping's write-back counts for each task that has inherited the file. To count every inherited file would have failed readers whose log is empty.

**Cost** Each such write looks at the directories above its file, in memory.

**Test** `TestCases/overtaken`, in `internal/lab/e2e/takes`.
