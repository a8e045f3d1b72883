# A second sync gives a copy another verdict than its original

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** A first take was synced while it ran and at its end, and its tasks removed test frames. It was safe, and its copy was mixed, as in the last release.
Half a take that evened out a mended frame was mixed, and its copy was safe. `mirror` and a first copy were right about that one.

**Cause** `historiesFor` (internal/snapshot/send/rewrites.go) restores the order of writing only if the originals' counts differ. Otherwise the copy keeps the order in which its files were copied. That matters if the copy's own counts differ, and to `mixtureByMends`.

**What failed** Restoring the order whenever an original has a predecessor changed no verdict: 12 of 12 half takes stayed safe in the copy, which lacks the snapshot that shows the cut frame. Doing so whenever a copy has one mends the first case, but failed frame-history.sh in 2 of 2 runs.

**Fix** [The verdict no longer guesses](../verdict-without-guesses.md). It needs no order, only one time for each file, which a copy carries.

**Test** `TestTheVerdictOnRandomHistoriesIsTrue` judges three copies of each shot.
