# A killed program that had only read a mapped frame left it unfinished

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A viewer mapped a finished frame through `O_RDWR`, only loaded, and got SIGTERM. The frame was "still being written" from then on.

**Cause** Every handle that could have been mapped counted as one that had written.

**Fix** It counts only if a write-back of the file has been logged since its open. The kernel sends those before the close. A remount carries that.

**Test** `TestAMapperThatDiesSpoilsOnlyWhatItHasWritten` in `internal/lab/sim`. The reproducer says "right".

**Cost** None.
