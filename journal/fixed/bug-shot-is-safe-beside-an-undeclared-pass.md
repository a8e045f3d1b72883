# A shot is safe beside half a pass that no take declares

**State** Fixed.

**Seen** `snapshot frames` judged a shot that has takes by those alone. It exited with 0 beside half a pass that no take declares, or an unsafe shot within it.

**Found by** An [independent check](../check-of-takes-and-verdicts.md) (a model). bd3f0ca6, which has no takes, refuses half a pass.

**Cause** The review listed only the declared files.

**Fix** Once the takes are safe, `take.Reader.Review` surveys the shot without their outputs, for the command and the console alike. One survey serves the shots within it too: it asks for each one's takes as it gets there.

We had meant to spare a take's own snapshot. But the command says "safe to review" of the shot there too, and `take wait` already judges one take alone.
An undeclared pass needs a range: the takes' frames would be a guess at it. A cancelled take's half pass stays left out, since somebody has given that up, but only while no other writer has a frame there.

**Cost** Playblasts and reference pictures need ignoring, as they do without takes. The declared files are listed again, also in the earlier snapshots that differ.

**Test** `TestAShotIsNotSafeBesideHalfAnUndeclaredPass`, and `TestTheConsoleJudgesTakesAsTheCommandDoes`.
