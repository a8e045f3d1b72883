# With a directory for each frame, a pass that has lost every frame is not missed

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** Every `render/####/beauty.exr` was removed after a safe snapshot, and the shot stayed safe. So did `sim/####/smoke.bgeo.sc` with 6 of 10 frames.

**Cause** Only the pictures of the present were joined across directories, and only by their own directory's name.

**Fix** `join` reads a frame number anywhere in a path, for every kind of file that can be a frame, and in each earlier snapshot as in the present.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, three of whose layouts are such. The original reproducer passes.

**Cost** None measured.
