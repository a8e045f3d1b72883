# A late read condemned a copy that had just been repaired

**State** Fixed.

**Found by** `TestRotIsFoundAndRepaired/by_the_scrub`, which counted two repairs in about 3 runs of 100 under the race detector, also at ced2b657.

**Cause** A read that met rot marked its version as damaged, even if repair had replaced the copy since the read began. The scrub also fetched a version again if it was
no longer wanted, without asking whether that was because it had been repaired. Nothing was lost, but a sound copy did not count until it had been fetched again.

**Fix** Damage is noted only for the extents that were read, as its end already was. The scrub fetches only what is still marked. The second change alone was tried first, and was not enough.

**Test** `TestALateReadOfADamagedCopyDoesNotCondemnItsReplacement`, and the first test, unchanged.

**Cost** None.
