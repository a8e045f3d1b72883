# An unfinished pass called `texture` is safe if the check starts at `render`

**State** Fixed. [Accounting for every file](../accounting-for-every-file.md) has the rule behind the fix.

**Found by** An independent tester of the supervisors' tools (a model).

**Seen** For one snapshot, the shot was refused and its `render` directory was safe.

**Cause** `areTiles` took numbers from 1001 for UDIM tiles by the words in the path below the checked directory.

**Fix** No word in a path counts any more, so the place where the check starts cannot matter. Giving the survey its own path would have left `sh010/texture/` as a hole.

**Test** `TestNoWordInANameExcusesAGap`, and `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames. The original reproducer passes.

**Cost** UDIM tiles in a picture format must be ignored, once for each show if need be.
