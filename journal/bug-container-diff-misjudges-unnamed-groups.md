# On a container's mount, a diff from a user namespace misjudges its user's groups

**State** Open.

**Found by** An independent tester of [the fix of users' diffs](bug-restricted-diff-says-no-changes-in-a-readable-directory.md) (a model).

**Seen** A new file in a directory of one of her other groups is left out, as in ced2b657. A directory that bars one of those groups is listed as changed, which ced2b657 did not do. No name below it shows.

**Cause** The mount cannot see her groups, and her command cannot name them.

**Fix** None yet. The command knows that it has such groups, and could fail unless the mount says that it has seen them.

**Test** The reproducer of this name in `internal/lab/e2e/reproducers`.
