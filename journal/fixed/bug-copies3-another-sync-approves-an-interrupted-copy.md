# A sync of another source removed an interrupted copy's marker

**State** Fixed.

**Found by** An independent tester of the changes to `sync` (a model).

**Seen** After an interrupt, a sync of one note into the same shot made half of each of two takes complete.

**Cause** The marker did not say whose it was, and any run took it over.

**Fix** It has an extended attribute for each source. A run removes it if no other is left, or if the directory now equals its source.

**Cost** One more commit for each directory that changes. A source is known by its path, so a run from another path may leave the marker. The verdict says how to remove it.

**Test** `TestACopyGetsItsOriginalsVerdict`, "if a copy from elsewhere has ended".
