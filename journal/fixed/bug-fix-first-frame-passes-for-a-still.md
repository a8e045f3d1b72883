# A pass with only one frame passes for a still

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** `shot_1001_depth.exr` lay beside ten of `shot_####_beauty.exr`.

**Cause** A lone number that is a part of a word was excused.

**Fix** It is in doubt if it stands where a sequence has its own, or is as wide as a frame number and the first of the range.

**Test** `TestNoWordInANameExcusesAGap` and `TestNamesThatCouldBeMisread`. The original reproducer passes.
