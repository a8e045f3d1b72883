# A clone that takes a removed shot's name is safe without its pass

**State** Open.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A shot was removed, and one with a pass less was cloned to its name. That was safe from its own directory, as in the last release.

**Cause** A clone gets its name without asking what the last occupant has left, so it lists no [forerunner](bug-fix-emptied-pass-is-forgotten.md).

**Fix** None was tried. A check from a directory above sees the loss.

**Test** internal/lab/e2e/reproducers/testdata/clone-in-a-removed-shots-place-forgets-its-pass/run, which is marked.
