# A pinned task that is ended during an outage leaves the whole node stuck

**State** Fixed.

**Found by** An independent tester of pinned tasks and remounts (a model). Line numbers are those of ced2b657.

A node's link fails. Its render manager times a task out in the usual way: TERM, and KILL 10 s later. When the link returns, every change on the mount gives EIO and no `realmfs pin` starts, until an operator resets it. Only the pinned task had lost writes.

**Kind** Other broken promise: a node is out of work until somebody acts.

**Promise** N6 and Y3. docs/fences.md: "Run every task under `realmfs pin`, and a fence needs no operator."

**Needs** A cut of over 30 s, and a `realmfs pin` that is killed while it waits for its command's writes.

**Seen** 2 of 2, and once with paused stores and `clients fence`. The control (KILL alone) is right.

**Cause** `EndTask` (internal/mount/control_tasks.go:146-152) calls `t.End()` even if `Settle` was interrupted, with the task's writes still in the log. At the fence, `chargeLocked` (client/tasks.go:85) finds only an ended task, and holds the mount up.

**Fix** A task counts as ended only if its writes have settled. Otherwise `realmfs pin` has been killed or reports a failure, which covers later losses too.

**Test** `TestHowAPinnedTaskEnds/killed`.

**Cost** None.
