# A store that has repaired a missing segment exits soon afterwards, if clients are writing

**State** Open.

**Kind** Crash.

**Promise** A missing or short segment is meant to be noticed and repaired (internal/store/engine/recover.go, `TestDamagedFilesDoNotKeepAStoreDown`).

**Needs** One segment file is gone, as after e2fsck, and clients write. No data is lost. By the code it happens once, and the next start works.

**Seen** In the simulation, every run: "store0 stopped by itself: writing a segment: rename /data/segments/00000001.seg: no such file or directory". A plain restart is fine.

**Cause** recover.go:76 keeps an entry for the missing file. When its versions have been replaced, compact.go:198 makes it a spare. log.go:269 tries to reuse it, and `writeFailed` stops the engine. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. If a spare cannot be reused, for whatever reason, forget it and make a new file. That made the reproducer pass. A segment in which damage was found should not become a spare at all.

**Test** `TestAStoreOutlivesAMissingSegment` in `internal/lab/sim/missing_segment_test.go`. It is expected to fail.

**Known issue** A store that has repaired a missing segment file exits once. Start it again.
