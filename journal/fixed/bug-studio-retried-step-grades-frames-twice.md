# The retry of a killed step works on its frames a second time, and the take is safe

**State** Fixed.

**Seen** A step that doubles the brightness in place was killed halfway and run again. Half of the frames were twice as bright as the rest.

**Found by** An independent tester of a studio's work (a model).

**Cause** A task could read any frame of its take, also its own step's result.

**Fix** A later step's task fails if it reads such a frame of its own, even under another name, and then writes that frame. See [What a task may read of its outputs](../planning-a-tasks-reads.md).

**Cost** A step that looks into its earlier result before it overwrites that fails until the frame is removed.

**Test** `TestCases/retried-steps`, in `internal/lab/e2e/takes`.
