# A truncation passed a mapped write, if the mount had raised the kernel's size during the one before

**State** Fixed.

**Found by** A tester of the tests (a model), with a mount that polls its open files every 7 ms in place of every 500.

**Seen** Another mount read a file with its new size, and without the store that had come before the `ftruncate` (P2). The store arrived with the next write-back.
`TestATruncationFollowsMappedWritesToItsOwnFile` failed in 5 of 38 runs on such a mount. With the usual poll, one of 17,649 truncations passed over its page, and no reader noticed.

**Cause** The kernel drops a file's pages after a truncation only if that changes its size. The mount noted them as dropped, so that the next truncation need not look at them.
But the poll could see the new size before the truncation was answered, and give it to the kernel first. The kernel then kept the pages.

**Fix** Before the mount raises the kernel's size, it forgets which pages it took to be dropped.

**Test** `TestAPageMayOutlastATruncationWhoseSizeTheKernelIsGivenMeanwhile`. The test above passed 100 of 100 runs with the quick poll.

**Cost** The first truncation after such a rise looks at every page that the kernel has had of the file.
