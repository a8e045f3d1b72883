# A good take has no verdict for a user who may not list a directory that its tasks read from

**State** Fixed.

**Seen** `take status` gave "permission denied" for `scene/main_v003.blend`.

**Found by** An independent tester of the new verdict (a model).

**Cause** Each numbered file that a task had read was looked up.

**Fix** Only those are that a take declares or had accepted. If one of those is out of reach, the take is unchecked. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/chains`, in `internal/lab/e2e/takes`.
