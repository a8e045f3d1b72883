# A pass with gaps passes for temporary files

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** Seven of ten `fx.####.part.exr` were left out, beside a whole `fx.####.exr`.

**Cause** A name alone made a file temporary.

**Fix** Several closed ones that differ only in their numbers are unchecked. So the leavings of two crashes can need an ignore pattern.

**Test** `TestNoWordInANameExcusesAGap`. The original reproducer passes.
