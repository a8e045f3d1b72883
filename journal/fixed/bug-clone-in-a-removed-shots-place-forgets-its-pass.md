# A clone that takes a removed shot's name is safe without its pass

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A shot was removed, and one with a pass less was cloned to its name. That was safe from its own directory, as in the last release.

**Cause** A clone got its name without asking what the last occupant had left, so it listed no [forerunner](bug-fix-emptied-pass-is-forgotten.md).

**Fix** The clone's driver asks for them while the name is frozen, and gives them to the top of the copy.

**Test** frame-successors.sh in internal/lab/e2e/mounts.

**Cost** One more call for each clone of a directory.
