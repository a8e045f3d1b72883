# A finished shot such as `1001/beauty.1001.exr` is never safe

**State** Fixed.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** Each file was a sequence that lacked all other frames.

**Cause** A path could have its frame number only once.

**Fix** A lone file whose directory repeats its number is joined with the others, as `*/beauty.####.exr`.

**Test** `TestAFinishedShotStaysSafeWhereverTheCheckStarts` in internal/snapshot/frames, with three more layouts.
