# One long write, or hundreds of stalled ones, got a mount fenced

**State** Fixed.

**Kind** Lost data.

**Seen** Only since [writes of any length are whole](../bug-mount-write-cut-in-half.md), so in no release. In a simulation, one write took the stores 36 s, and another client wanted its file. The mount was fenced for ignoring the recall,
and lost its accepted writes. A write of 2 GiB does that below 70 MB/s. With 200 stalled writers, one save made 2.7 million looks into procfs under the client's lock, which would outlast a recall too.

**Cause** A wanted lease was kept for 15 s of waiting for the caller, and time spent waiting for the stores did not count. And each stalled write's timer tried the cut again, which looked at all of them.

**Fix** A write that has reached 32 MiB, the old limit, ends 15 s after a recall by the clock. A cut stops looking at the first write in its way, and only that one's timer tries again (`client/internal/writelog/split.go`).

**Test** `TestALongWriteToSlowStoresGetsNobodyFenced` and `TestHundredsOfStalledWritesDoNotKeepTheClientBusy`. Both fail without the fix.

**Cost** Such a write is cut, and the other client's write may land between its pieces.

**Attack** A second reader only read it, and found nothing. Whatever ends the write in the way tries the cut again, writes behind it still have their own limits, and a new lease starts with no recall.
