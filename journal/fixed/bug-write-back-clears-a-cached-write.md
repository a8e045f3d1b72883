# On Linux 6.18 a write-back turned the first bytes of a cached write into zeros

**State** Fixed.

**Found by** a developer (a model), when "a write that has been copied is not cleared" first ran on Linux 6.18, and failed in 25 of 25 runs. It passes on 7.3.

**Cause** A write-back clears the last page beyond the kernel's size. A cached write that lengthens the file has copied its bytes there, and the mount reads its request from that page. The page must have a store through a mapping.

**Fix** Such a write first drops that page, so that nothing clears it later (`internal/mount/cleared_writes.go`). If it has been written back during the call, and the request has a zero there, the mount reads those bytes again from the caller's memory.
If it may not trace the caller, or those bytes lie beyond the call's first 32 MiB, the write gets EINTR, and the next try finds no such page.

**Not taken** Making every writer direct from Linux 6.16 on would end this too. But each untraced `O_SYNC` write of over 508 KiB would return a short count, and each `mmap` would drop the pages that others use.

**Cost** While a file is mapped for writing, a cached write that may lengthen it measures the kernel's size. It waits for 250 ms, once, if the kernel had dropped that page by itself.
An untraced one can get EINTR although its zeros were its own.

**Test** Two further cases in `TestAWriteBackLosesNothingBeyondTheKernelsSize`, and `TestAWriteBackClearsNoUntracedWrite`.
