# The console followed a swapped directory, under another's path

**State** Fixed.

**Found by** An independent tester (a model), in Chromium.

**Seen** After `mv sh010 sh010_old; mv sh010_next sh010`, a rollback of sh010 to its parent's snapshot said "Nothing has changed" and "rolled back", and all frames still differed.
The verdict was that on `sh010_next`. After a swap, Undo and open dialogs named one directory and changed another.

**Cause** Calls named a directory by its inode, and the page labelled the answer with a path. Nothing checked that the two agreed, now or in the snapshot.

**Fix** [The commands' two rules](../what-a-console-row-stands-for.md), in `internal/console/subject.go`.

**Cost** One call for each ancestor in every request about a directory, and about four more for each in a verdict, diff or rollback from an ancestor's snapshot.

**Test** `internal/console/swaps_test.go`, through the API and in Chromium.
