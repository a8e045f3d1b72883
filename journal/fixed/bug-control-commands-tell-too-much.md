# Control commands tell a user what modes hide

**State** Fixed.

**Kind** Security.

**Promise** T10: snapshots, diffs, clones and lists show a user nothing that modes hide.

**Seen** By [reading](../control-commands.md), and then by the tests below.

**Cause** `exclusive` passed any sequences on, so it told how many bytes any snapshot alone holds. A diff counted a name for its progress before it asked whether to show it.
Listing a directory's snapshots relied on the kernel's check of the right to read it, where `.snap` also takes the right to search.

**Fix** `exclusive` answers only for the snapshots that the caller can list in that directory. Any other gets 0, like a deleted one, so the answer does not tell whether it exists.
Progress counts only the names that are shown. The list takes the right to search.

An ancestor's snapshots are in that list, so a user still sees one total for each of them, as `snapshot list` has always shown. The time that a diff takes still depends on hidden changes.
security.md has both among its small leaks.

**Test** `TestOnlyTheSnapshotsOfADirectoryAreMeasuredThere`, `TestADiffsProgressCountsNoHiddenName` and `TestListingSnapshotsTakesTheRightToSearch` in `internal/mount`.

**Cost** One more `stat` for each page of a list, and a `stat` and a page of the list for each 256 snapshots that are measured. Progress stands still while a diff passes hidden names.

**Attack** A second reader looked for a wrong 0, and found none. For an ordinary user on a real mount, `snapshot list` had the right sizes for a directory's own snapshot and for an ancestor's.
By reading, `snapshot delete` measures in the directory whose list it has just read, and the list of all snapshots and the console ask the cluster directly.
