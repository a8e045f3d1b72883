# A strict task is refused a snapshot in its live directory, and succeeds

**State** Fixed.

**Seen** A directory in between was closed in an ancestor's snapshot. The task got EACCES, and exited with 0.

**Found by** An independent tester of the connectors (a model).

**Cause** That refusal of the mount's own told no task.

**Fix** Every error is seen at the answer. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** See there.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`.
