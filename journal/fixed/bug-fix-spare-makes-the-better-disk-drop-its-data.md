# After a forced recovery a spare took the missing meta's seat, and the better disk deleted its data

**State** Fixed.

**Found by** An independent tester of the crews' fixes (a model).

**Seen** The missing machine booted before anything was accepted, and dropped the data of its former seat. It had the only copy of a confirmed file.

**Cause** A member took the roster that unseated it before it had compared eras. The heir had caught up, but with another era.

**Fix** A member first asks its crew. If that has gone on without it, the data is set aside with its old roster. And no spare takes a seat unasked until a recovery is accepted, since the newer roster would unseat the disk again when it is put back.
At first a member also took the roster if nobody answered while its heir had yet to catch up. A host that was stopping to set its data aside heard nobody, and so stored it after all. The heir must now answer.

**Test** `TestRunbookABetterDiskOutlastsASpare` in `internal/lab/sim`. The reproducer says "right".
No seat moves in it any more, so `TestALeftOutDiskIsKeptThoughItsSeatWasGivenAway` in `internal/meta/replica` has that case.

**Cost** A crew stays a member short until the recovery is accepted, [even if an operator asks](bug-fix-idle-spare-makes-the-better-disk-drop-its-data.md). A drained meta asks its crew once more.
