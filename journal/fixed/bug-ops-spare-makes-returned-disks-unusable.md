# When the lost disks turned up after a restore, a spare made every meta discard them

**State** Fixed.

**Found by** An independent tester of backups and recoveries (a model).

**Seen** The runbook was followed word for word, with a spare that had joined after the backup. All three metas set their sound disks aside, and did so again when these were put back.

**Cause** A disk was condemned for any newer roster from the other side of a restore, and the spare had kept one. The mark was that of rot.

**Fix** A member with data takes no roster of another history, and asks the timeline. It sets its data aside only if a running timeline has given its seat away. The recovery of the returned timeline outranks the other history's rosters, so the spare follows.
Likewise one waiting disk of a later era no longer ousts a majority that has been put back: they wait, and `status` says what lies between them.
A spare that a restored roster does not list now joins again. It used to exit as if it had been removed.

**Test** `TestRunbookLostDisksTurnUpBesideASpare` and `TestRunbookOnlyTwoLostDisksTurnUp` in `internal/lab/sim`. The reproducer says "right".

**Cost** A crew with disks of two histories waits for an operator where it used to choose.

**What failed** At first a whole crew still set itself aside on the timeline's word. Its members did so one by one, and each refilled from the rest under the new roster, so the old data passed for restored.
Such a crew now waits, and an empty member takes the roster of the data that it gets.
