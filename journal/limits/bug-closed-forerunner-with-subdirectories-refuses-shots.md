# A removed closed directory with subdirectories leaves the shots below its successor unchecked

**State** A limit.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A directory with mode 700 and a subdirectory was in a snapshot, and was removed and made again. A whole first take of a new shot in it was unchecked for its owner, until `--trust .` was given.

**Cause** The search for a [forerunner](../fixed/bug-fix-emptied-pass-is-forgotten.md) may not look into a closed directory. Only [one without subdirectories](../fixed/bug-fix4-closed-forerunner-refuses-every-new-shot.md) is known to have had no shot.

**At level 3** No fix was tried. A verdict that depends on whether it had that name tells the user its names, and one that always passes misses a lost pass.

**The limit** The verdict needs one fact: whether the closed directory had that path in a snapshot. Any verdict that depends on it tells the caller a name in a directory that she may not search, and she can ask about any name by making a directory.
To pass without it would give fewer rights a kinder verdict, and miss a lost pass. So the shot is unchecked, and the report says only that a snapshot *may* have it. `--trust .` settles that, and so does a check by somebody who may look. A take needs no earlier snapshot.

**Test** forerunner-rights.sh in internal/lab/e2e/mounts demands the same answer for a name that was there and one that was not.

**Second reader** A model agrees. The caller may not have that fact, and ext4 would not give it to her either. What she gets is a refusal that says why, and never a false verdict.
