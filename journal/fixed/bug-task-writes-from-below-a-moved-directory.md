# A task wrote into a moved live directory, and exited with 0

**State** Fixed.

**Found by** An independent tester of the fixes for pinned tasks (a model), as a lead.

**Cause** Only a use of the live directory itself checked its path. A call from a working directory below it makes none.

**Fix** The mount notes below which live directories a task has made changes, and checks those paths at its end (`internal/mount/view_places.go`). A check at each change would lengthen every save.

**Test** `TestATaskFailsThatWritesFromBelowAMovedLiveDirectory`.

**Cost** The task also fails if the move comes between its last change and its end.
