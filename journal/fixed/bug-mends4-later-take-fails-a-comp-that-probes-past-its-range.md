# A comp fails once a later take has declared a frame that it looks for

**State** Fixed.

**Seen** Its tasks looked for the frame after the last, and failed when another job extended the shot.

**Found by** An independent tester of the mended verdict (a model).

**Cause** A missed name was held against the live declarations, whatever their age.

**Fix** It counts only for takes that began before the reader. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** None.

**Test** `TestCases/probes`, in `internal/lab/e2e/takes`.
