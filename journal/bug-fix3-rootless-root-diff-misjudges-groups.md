# On a container's mount, a diff by root of a user namespace misjudges its groups

**State** Open.

**Found by** An independent tester of a fix (a model).

**Seen** It omits a readable file, and names a barred directory. ced2b657 omits the file too.

**Cause** [The fix for unnamed groups](bug-container-diff-misjudges-unnamed-groups.md) passes over a caller whose id is 0 in its own namespace. No fix has been tried.

**Test** The marked reproducer of this name.
