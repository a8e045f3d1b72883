# On a limited mount, `du --snapshots` counted the hidden past of what was moved in

**State** Fixed.

**Found by** An independent tester with restricted credentials (a model).

**Seen** Seven bytes were counted that only a snapshot outside the subtree held, against D5.

**Cause** The shard checked only that the directory is inside now.

**Fix** An ancestor's snapshot counts only for the time in which the directory was inside, as for reading it.

**Test** `TestTheHiddenPastOfWhatWasMovedInIsNotCounted` in `internal/lab/hostile` fails without the fix.

**Cost** A limited caller's count climbs the tree once more for each record.
