# A removed closed directory with subdirectories leaves the shots below its successor unchecked

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A directory with mode 700 and a subdirectory was in a snapshot, and was removed and made again. A whole first take of a new shot in it was unchecked for its owner, until `--trust .` was given.

**Cause** The search for a [forerunner](bug-fix-emptied-pass-is-forgotten.md) may not look into a closed directory. Only [one without subdirectories](bug-fix4-closed-forerunner-refuses-every-new-shot.md) is known to have had no shot.

**Fix** None was tried. A verdict that depends on whether it had that name tells the user its names, and one that always passes misses a lost pass.

**Test** internal/lab/e2e/reproducers/testdata/closed-forerunner-with-subdirectories-refuses-shots/run, which is marked.
