# A retried step worked twice if it opened its output before it read

**State** Fixed.

**Found by** An independent tester of takes (a model).

**Seen** The retry of `mv frame in.tmp; grade in.tmp >frame` succeeded, and the take was safe with a frame that was graded twice. So it was for a step that appends, one that exchanges two names, and two steps that were requeued together.

**Cause** The mount looked for an earlier read when a frame was written, and never the other way round. It took no append for a read, saw one direction of an exchange, and knew only the task's own step.

**Fix** A task fails once a frame is both read and written, in either order. An append counts as both. The plan names the step that accepts each output, and that step's result has been through every step.
A stamp has only the last writer, and a take declares no order of its steps. So two steps that both come before the last can still be repeated together: see [What a task may read of its outputs](../planning-a-tasks-reads.md).

**Cost** A later step's retry cannot resume a frame by appending. The mount keeps the path of each frame that such a task writes.

**Test** `TestCases/retried-steps`, in `internal/lab/e2e/takes`.
