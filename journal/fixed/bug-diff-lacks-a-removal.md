# A diff called a file changed, where one was removed and another added

**State** Fixed.

**Seen** Seeds 880477 and 880144 of `TestRestores`: "the removal of ... is missing". Both diffs were against the live tree, which has nothing to do with it.

**Cause** Two, one for each seed.

- 880477 is the system's. A directory `new` was renamed over `old`, whose file `f` had been removed, and then got a new `f`. The diff paired the two by their paths, and said "renamed new to old" and "changed old/f".
  Everywhere else that means that `new/f` was changed. Had the two been alike, it would have said nothing of either.
- 880144 is the test's. A file had links in both directories. The diff rightly said that one was removed, and the other came along with its directory. `checkDiff` saw the same inode at the same path, and so took the other link for lost.

**Fix** A file replaces only what had its name in the same directory, or in the one that its directory has replaced (`pairByPlace`). So the diff now says "removed old/f" and "added old/f".
A rollback does not use this pairing. `checkDiff` [follows such a link](../test-changes.md#two-mistakes-in-the-simulations-model).

**Test** `TestDiffOfADirectoryThatWasRenamedOverAnother` and `TestCheckDiffFollowsALinkToThePathOfAnother` in `internal/lab/sim`. Each fails without its fix, and each seed passes with its own fix alone.
Seeds 880000 to 881499 pass with both.

**Cost** None known.

**Attack** A second reader found two more wrong diffs of the same class, and mended them. Each test fails without that.

- Rename a directory, and move one of its files back to its old path. The diff had no line for the file, which so seemed to have left with the directory. Now an edge has no line only if it kept its *place*,
  and such a file is "renamed" to its own path (`TestDiffOfAFileThatWasMovedBackToItsPath`). The same rule makes a renamed directory one line in the diff of a single name, where each file in it had another.
- Move a directory into one that the caller may not list, and make a new one in its place. The diff was empty. Now it has a removal and an addition (`TestDiffOfADirectoryThatWasMovedIntoAHiddenOne`).

`checkDiff` accepts a diff that lacks the first line. So `TestADiffLeadsFromTheOldTreeToTheNew` replays diffs with no guesses, after random changes among few names. The old code failed 11 of 200 such rounds, one of them among the 50 that the test runs.
A replaced directory in a renamed one was already right. Both seeds still pass.
A third reader read the new pairing and replayed 500 rounds, all rightly.
