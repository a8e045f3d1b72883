# A snapshot between two quick truncations kept data that it did not show

**State** Fixed.

**Found by** Developers and their second readers (models).

**Seen** In a unit test, objects that the first truncation had cut off stayed for as long as the later snapshot.

**Cause** The second [cut](../bounded-commands.md) replaced the first, so the sweep took those objects to have died at the second's position.

**Fix** From level 3 on, a cut stays beside a wider one if a snapshot has held the file since.

**Test** `TestASnapshotBetweenTwoQuickTruncationsHoldsOnlyWhatItShows` in `internal/meta/shard`, which fails without the fix.

**Cost** After 64 large truncations of one file within one sweep, each followed by a snapshot, the next waits for that sweep.

**Its tester** (a model) made 560 truncations and punches beside 325 snapshots, without faults, and found nothing.
