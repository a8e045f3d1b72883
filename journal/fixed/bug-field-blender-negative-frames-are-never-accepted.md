# A take never accepts Blender's negative frames

**State** Fixed.

**Seen** Blender wrote `beauty.-0002.png`, and the task failed since `beauty.-002.png` was missing.

**Found by** An independent tester who played render managers and renderers (a model).

**Cause** A frame had one name, in which the minus counts as a digit.

**Fix** A negative frame has both names, and the one that exists counts. If both do, it is a fault.

**Cost** One more listing for an output that has negative frames.

**Test** `TestCases/files`, in `internal/lab/e2e/takes`.
