# On a container's mount, a diff from a user namespace misjudges its user's groups

**State** Fixed.

**Found by** An independent tester of [the fix of users' diffs](bug-restricted-diff-says-no-changes-in-a-readable-directory.md) (a model).

**Seen** A new file in a directory of one of her other groups is left out, as in ced2b657. A directory that bars one of those groups is listed as changed, which ced2b657 did not do. No name below it shows.

**Cause** The mount cannot see her groups, and her command cannot name them.

**Fix** A command that cannot prove all its groups admits that by one more claim. If the mount cannot see them either, and a changed directory may be closed to her, the diff fails and says what to do.

**Test** `TestADiffFailsThatDependsOnGroupsWhichNobodyCanName`. The reproducer says "right".
