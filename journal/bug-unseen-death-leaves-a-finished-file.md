# A writer whose death the mount does not see leaves a finished file

**State** Partly fixed.

**Found by** The developer who mended [the other ways](bug-fix-killed-writer-is-finished.md) (a model).

**Seen** A process mapped a cache, closed it, filled half and was killed. With `--trust` the shot was safe. By reading, so it is after `crash | cat >FILE`, and for a writer outside the mount's pid namespace. A format that can be checked still shows a cut.

**Cause** The mount learns of a death from the FLUSH of the dying process. The end of a mapping sends only a RELEASE, which names no process and may come after the parent has reaped it. A pipe's writer never touches the file.

**Fix** A handle keeps a pidfd of each process that faults through it, or closes it and keeps a writable mapping. At the RELEASE it asks how they have ended (`internal/mount/mappers.go`).

**What is left** In each of these the mount gets the same requests as from a writer that ends well, and has nobody to ask.
- Before Linux 6.15, a mapper whose parent reaps it before the RELEASE has been handled. The kernel has forgotten its status.
- A forked worker that only maps the file, if it alone gets SIGTERM, [as idle ones do](bug-fix2-pool-of-workers-spoils-a-finished-frame.md), or if all its pages were in memory.
- A pipe's writer. The `cat` has ended well.
- A writer outside the mount's pid namespace. We searched the host's procfs at each close of a cache, whenever some process was dying of a signal. That was undone: a request does not say whose it is, and an independent tester (a model) showed that a killed neighbour left a finished cache unfinished.

**Test** `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished` in internal/lab/e2e/mounts. `TestAnUnseenWriterThatDiesLeavesItsFileUnfinished` is marked.

**Cost** A descriptor for each process with such a mapping, and a read of its `maps` when it closes the file. A kill in the instant after its last `munmap` [counts too](bug-crash-after-munmap-spoils-a-finished-frame.md).
