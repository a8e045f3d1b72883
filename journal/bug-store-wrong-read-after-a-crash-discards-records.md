# A store whose disk gives wrong bytes just as it starts after a crash deletes its latest writes

**State** Open.

**Kind** Lost data, if that store had the last copy. That is beyond P4.

**Seen** In a test of the engine, reads gave zeros and no error during the replay after a power cut. The version was left out, and its segment deleted seconds later.

**Cause** A replay cannot tell a record that it misread from a torn tail, or from the end of the log. Both are usual after a crash.

**Fix** None yet, and none was tried. Making the engine [wary](bug-store-rebuild-deletes-what-it-misread.md) at every start should do it. But every store would then free no old space
after any restart until it has caught up, which a shard that is away or one lost version can put off for long. Keeping only the replayed segments is cheap, but loses the bases of patches.

**Test** `TestAReplayThatReadWrongBytesDeletesNothing` in `internal/store/engine/wrongread_test.go`. It is expected to fail.

**Known issue** If a disk gives wrong bytes without an error while its store starts after a crash, the store loses its copies of the last 20 s of writes, and repair fetches them again.
If it may have the last copy and you doubt its disk or controller, copy its directory before you start it.
