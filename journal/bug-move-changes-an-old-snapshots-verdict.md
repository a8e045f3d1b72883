# A safe snapshot is refused once its directory has taken the name of a removed one

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** After `rm -r current; mv next current`, a snapshot that `next` had before was refused for a pass that only `current` had had. The last release calls it safe.

**Cause** The check takes a directory's [forerunners](bug-fix-emptied-pass-is-forgotten.md) from the live tree, and not from the checked snapshot.

**Fix** None was tried. A snapshot lacks its directory's ancestors, so each forerunner would need the position at which it was succeeded. We keep the other fix, since this errs on the safe side, and `--ignore` settles it.

**Test** internal/lab/e2e/reproducers/testdata/move-changes-an-old-snapshots-verdict/run, which is marked.
