# The wrapper for OpenCue failed every frame of a backward range

**State** Fixed.

**Found by** An independent tester with real renderers (a model).

**Seen** With `CUE_RANGE=4-1` it said that frame 3 is not in that range.

**Cause** It gave `seq` a step of 1, which then prints nothing.

**Fix** It counts down if the first frame is the greater, and takes a step with or without its minus. That follows the tester's reading of OpenCue's source. OpenCue itself has not been run.

**Test** The end of managers.sh in `internal/lab/e2e/takes`.
