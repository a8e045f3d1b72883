# After a fence, `linkat` of an `O_TMPFILE` gave ENOENT

**State** Fixed.

**Found by** `realmfs torture --features`, seed 268783543, twice in one run.

**Cause** The client refuses to name a file that may have lost writes. It did so with ESTALE, which the mount takes for a file that has gone. So the writer was not told of a fence.

**Fix** While a fenced handle has the file open, the link gives EIO, as that handle's writes do.

**Test** `TestAnUnnamedFileThatHasLostWritesGetsNoName`.
