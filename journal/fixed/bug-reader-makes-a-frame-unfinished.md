# Before Linux 6.6, a mere reader with `O_RDWR` spoilt a frame for good

**State** Fixed.

**Seen** A program opened a finished frame with `O_RDWR`, and read it. Every snapshot until its close called the frame "still being written". Rocky 9, Debian 12 and Ubuntu 22.04 take those paths.

**Cause** Such a read goes through the kernel's pages, which could be written through a mapping, so it takes the lease. A lease or a mark made the file unfinished.

**Fix** A fill through a cached handle says that it may [only be reading](../old-kernels-paths.md). That session's lease and mark count for nothing until it commits a change. That needs level 4.

**Cost** There, a rewrite through a mapping counts from its first saved store, and not from its first page. Until then, snapshots hold the earlier frame whole.

**Test** `TestAReaderOnAnOldKernelLeavesAFrameFinished` fails without the fix. `TestAReaderOfPagesSpoilsAFileOnlyOnceItHasChangedIt` has the reader's fence.
