# One user's pinned tasks fill the memory of a shared mount

**State** Fixed.

**Found by** An independent tester of the guards of access (a model), by reading.

**Seen** In a unit test, one user began 5,000 tasks with full views. A task takes only an open directory and an ioctl.

**Cause** Only each task had a bound, of 4,096 entries. And each entry keeps its whole path, so a deep one counted as little as a shallow one.

**Fix** An entry counts once more for each KiB of its path or target. All the tasks of a user other than root share 131,072 entries, and a task itself counts as 32.

**Test** Both in `internal/mount/task_limits_test.go`. The entries were not compared with the heap.

**Cost** Beyond about 3,000 ordinary tasks of one user on one mount, `realmfs pin` fails with ENOMEM.
