# On a container's mount, a diff by root of a user namespace misjudges its groups

**State** Fixed.

**Found by** An independent tester of a fix (a model).

**Seen** It omits a readable file, and names a barred directory. ced2b657 omits the file too.

**Cause** [The fix for unnamed groups](bug-container-diff-misjudges-unnamed-groups.md) passed over a caller whose id is 0 in its own namespace.

**Fix** Only root of a namespace that has every id does without proofs. So this diff fails too, and says what to do.

**Test** `TestADiffFailsThatDependsOnGroupsWhichNobodyCanName`.
