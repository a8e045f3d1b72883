# A mended frame hides half a take

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model). ced2b657 calls both safe too.

**Seen** `1 2 3 cut:4 4 / 1 2 3` is safe, and so is its copy even if the original has a snapshot of the cut frame. So is `1 2 3 4 / die:1 1 snap 2 3 4 snap / 1`.

**Cause** A small predecessor may be a fade-in. In the second case the middle snapshot looks like a mended first take, so the whole second take after it is called mixed, and is no base.

**What failed** Guessing from sizes [refused shots that fade in](bug-whole-take-after-a-fade-in-is-mixed.md). Letting no snapshot with a crashed task be a base [passed other halves](bug-crashed-tasks-hide-half-a-take.md).

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). No frame counts as mended, and no snapshot has to be a base.

**Test** crashed-takes.sh in internal/lab/e2e/mounts has both shots.
