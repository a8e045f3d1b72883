# Going back to a better disk deleted it, if any meta remembered its removal

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** After a forced recovery, the missing meta was removed, as `status` advised. Its disk turned up, and the operator went back by the runbook. An idle spare, or the other crew, still had the newer roster, and the better disk deleted its data. ced2b657 does so too.

**Cause** A roster is judged only by its version, so one from the era that was undone unseated the disk.

**Fix** No seat changes hands until the recovery is accepted, so there is no such roster. `metas drain` and `remove` say so. To stamp each roster with its era would have kept them working, but every comparison of rosters would have had to know of it.

**Test** `TestRunbookABetterDiskOutlastsASpare` in `internal/lab/sim`, which now leaves the spare its directory.
No seat moves in it any more, so `TestALeftOutDiskIsKeptThoughItsSeatWasGivenAway` in `internal/meta/replica` has that case.

**Cost** A crew stays a member short until the recovery is accepted, unless an empty meta is started at the missing one's address.
