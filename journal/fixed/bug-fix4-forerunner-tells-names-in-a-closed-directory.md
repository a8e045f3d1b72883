# A forerunner tells which directories a closed one had

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** `.snap/_forerunner-N` gave EACCES in a directory whose name a closed one had had, and ENOENT in another.

**Cause** The directories above the removed one were tested only once a [forerunner](bug-fix-emptied-pass-is-forgotten.md) had been found.

**Fix** They are tested before any name is looked up, for the check too. A user learns only whether the removed directory had subdirectories.

**Cost** If it had, each shot below its successor is unchecked for that user, until `--trust .` is given.

**Test** forerunner-rights.sh in internal/lab/e2e/mounts.
