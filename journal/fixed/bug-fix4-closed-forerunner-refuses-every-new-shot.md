# A removed closed directory keeps users from any safe snapshot below its successor

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** An empty directory with mode 700 was in a snapshot, and was removed and made again. Each new shot in it was unchecked for all but root. The last release calls them safe.

**Cause** The search for a [forerunner](bug-fix-emptied-pass-is-forgotten.md) gave up at any closed directory.

**Fix** One without subdirectories can have had no shot, and ends the search. If it had some, the shot [stays unchecked](../limits/bug-closed-forerunner-with-subdirectories-refuses-shots.md) until `--trust .` is given: any other answer would either tell its names or miss a lost pass.

**Test** forerunner-rights.sh in internal/lab/e2e/mounts.
