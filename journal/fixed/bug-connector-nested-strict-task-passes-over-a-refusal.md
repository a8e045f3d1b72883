# Inside another task, a strict task is refused a texture and succeeds

**State** Fixed.

**Seen** Under a manager's plain `pin`, a take's task was refused a texture, and its frame was accepted.

**Found by** An independent tester of the connectors (a model).

**Cause** A refusal was charged only to the task whose view had refused.

**Fix** It is charged to all the caller's strict tasks. The mount finds the real directory from the view itself, so a task no longer needs to know the mount's top. See [One rule for strict tasks](../strict-tasks-by-one-rule.md).

**Cost** None that we could measure.

**Test** `TestCases/strict`, in `internal/lab/e2e/takes`.
