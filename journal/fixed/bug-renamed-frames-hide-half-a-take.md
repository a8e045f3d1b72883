# Half a second take is safe if the old frames were renamed

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** After a whole take that no snapshot held, `mv beauty.1.png ../old.1.png` and a new frame 1 were safe. With `cp` in place of `mv` the shot is mixed. The last release calls it safe too.

**Cause** A rename leaves a [vacancy](../mixed-takes.md#frames-that-are-removed-first) only if the new name contains the old. Any other counts as a file getting its final name, so the next frame has no predecessor.

**At level 3** There was no fix.

**What failed** On paper only: a vacancy for every rename of a picture. A script that saves each frame as `out.png` and renames it would give its frames the counts 0, 1, 2 and so on, and a first take would be mixed. So would a sequence that is renumbered by one.
A file would have to drop such a count when it is renamed, but keep the others, which takes another mark in the inode.

**Fix** From level 4 every rename leaves a vacancy. What a file gets from a rename to an unrelated name goes into `Inode.reused`, which it drops when it is renamed so itself. So `out.png` can serve for every frame.

**Cost** Two small records for each rename of a file that is not empty.

**Test** The steps "rename" and "move out" of `TestTheVerdictOnRandomHistoriesIsTrue`.
