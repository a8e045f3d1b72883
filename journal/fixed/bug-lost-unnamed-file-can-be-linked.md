# An `O_TMPFILE` file that had lost its writes in a fence could still be linked

**State** Fixed.

**Found by** an independent tester of the mount (a model).

**Seen** After `fsync` had given EIO, `linkat` gave the incomplete file a name.

**Cause** Such a file goes only when its shard reaps it, a while after the fence.

**Fix** The client refuses to link a file without a name that was open for writing in a lost session (`isLostAndNameless` in `client/namespace.go`).

**Test** `TestAnUnnamedFileThatHasLostWritesGetsNoName` fails without it.

**Cost** None.
