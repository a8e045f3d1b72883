# A refused `take cancel` ends the take for good, and the audit has no line of it

**State** Fixed.

**Seen** A user who could write in `.takes` but not in the shot was told "permission denied", and the take was cancelled.

**Found by** An independent tester of the product's guards (a model).

**Cause** The declaration was rewritten before the mount checked the right and the timeline recorded the deed.

**Fix** The new declaration is written under a temporary name, the sticky bit is checked, the deed is recorded, and only then is the file renamed. To record first of all would have released the inputs for a user who may not write in `.takes`. `take begin` goes the same way.

**Cost** A command that is killed between the last two steps has recorded a cancellation and released the inputs, and must be repeated.

**Test** `TestCases/refused-cancel`, in `internal/lab/e2e/takes`.
