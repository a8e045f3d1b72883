# An outvoted meta left a lagging one behind, and their group stopped

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** With the third meta dead, a `mkdir` waited for good.

**Cause** Only the outvoted meta had the log to be elected. It sent its heir neither its state nor its archived log.

**Fix** It replays its archive, which is as sound as its log. If that does not reach, the group still waits, since no sound state is left to go on from.

**Test** `TestAnOutvotedMemberGivesItsArchiveToTheOnlyOneThatCanLead` in `internal/meta/replica`. The reproducer says "right".

**Cost** None.
