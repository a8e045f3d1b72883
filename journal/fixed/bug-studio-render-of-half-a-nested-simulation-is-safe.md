# A render of half a simulation is safe if that is a take of a directory in the shot

**State** Fixed.

**Seen** The render had two frames of each of two simulations, which were declared on `SHOT/fx`.

**Found by** An independent tester who played a studio (a model).

**Cause** Only the new take's own shot was looked at.

**Fix** `begin` looks at each shot from the input upwards, and a verdict has the takes of all shots in one list. Each task records what it has opened, and the verdict compares that with the tree. See [recording what tasks read](../recording-what-tasks-read.md).

**Cost** `begin` makes a few lookups for each directory above each input.

**Test** `TestDependencies`, in `internal/lab/e2e/takes`.
