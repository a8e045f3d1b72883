# A store that has repaired a missing segment exits soon afterwards, if clients are writing

**State** Fixed.

**Kind** Crash.

**Promise** A missing or short segment is meant to be noticed and repaired (internal/store/engine/recover.go, `TestDamagedFilesDoNotKeepAStoreDown`).

**Needs** One segment file is gone, as after e2fsck, and clients write. No data is lost. By the code it happens once, and the next start works.

**Seen** In the simulation, every run: "store0 stopped by itself: writing a segment: rename /data/segments/00000001.seg: no such file or directory". A plain restart is fine.

**Cause** The engine keeps an entry for the missing file. When its versions had been replaced, it became a spare, and the failure to reuse that stopped the engine.

**Fix** A spare whose file is gone is forgotten, and a new file is made. Other errors still stop the engine, as they do when it makes a file.

**Test** `TestWritesGoOnOnceAMissingSegmentHasDied` in `internal/store/engine` and `TestAStoreOutlivesAMissingSegment` in `internal/lab/sim`. Both were seen to fail without the fix.

**Cost** None known.

**Attack** A second reader took a segment from all three stores in the simulation, and then filled them. None exited, but that segment stayed in use, so this was a neighbouring case. Reading found nothing.
