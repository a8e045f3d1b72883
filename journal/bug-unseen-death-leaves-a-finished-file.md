# A writer whose death the mount does not see leaves a finished file

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Wrong answer, by one fault: Without a take, a killed writer behind a pipe leaves a file that counts as finished, and `--trust` calls it complete.

**Found by** The developer who mended [the other ways](fixed/bug-fix-killed-writer-is-finished.md) (a model).

**Seen** A process mapped a cache, closed it, filled half and was killed. With `--trust` the shot was safe. By reading, so it is after `crash | cat >FILE`, and for a writer outside the mount's pid namespace. A format that can be checked still shows a cut.

**Cause** The mount learns of a death from the FLUSH of the dying process. The end of a mapping sends only a RELEASE, which names no process and may come after the parent has reaped it. A pipe's writer never touches the file.

**At level 3** A handle keeps a pidfd of each process that faults through it, or closes it and keeps a writable mapping. At the RELEASE it asks how they have ended (`internal/mount/mappers.go`).

**What that left** In each of these the mount gets the same requests as from a writer that ends well, and has nobody to ask.
- Before Linux 6.15, a mapper whose parent reaps it before the RELEASE has been handled. The kernel has forgotten its status.
- A forked worker that only maps the file, if it alone gets SIGTERM, [as idle ones do](fixed/bug-fix2-pool-of-workers-spoils-a-finished-frame.md), or if all its pages were in memory.
- A pipe's writer. The `cat` has ended well.
- A writer outside the mount's pid namespace. We searched the host's procfs at each close of a cache, whenever some process was dying of a signal. That was undone: a request does not say whose it is, and an independent tester (a model) showed that a killed neighbour left a finished cache unfinished.

**Cost** A descriptor for each process with such a mapping, and a read of its `maps` when it closes the file. A kill in the instant after its last `munmap` [counts too](fixed/bug-crash-after-munmap-spoils-a-finished-frame.md).

**Fix** Every doubt now leaves the file unfinished.
- A mount serves no caller that it cannot see. Where it may not read a caller's exit code, it goes by the kernel's flag for a fatal signal.
- A worker's SIGTERM counts, as does the death of any process that has the descriptor of a mapped file.
- Before Linux 6.15, a mapper counts as killed if it has been reaped before the mount could ask. That can refuse a good frame, if its writer closed it first and exits right after filling it.

**The limit** Two writers make no request that could be traced to them.
- In `crash | cat >FILE` the file's only writer is the `cat`, which reads an end of file and exits with 0. It makes the same calls after a renderer that has succeeded. ext4 too has a closed file, and a renderer that exits with an error leaves one.
- A forked worker that has no descriptor, and stores only to pages that are in memory, sends nothing as it lives or dies. Its parent, which has the mapping too, then ends it well.

A format that can be checked shows both. For the rest, a take accepts only the frames of a task that has succeeded.

**Test** `TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished` and `TestAnUntracedWriterThatDiesLeavesItsFileUnfinished` in internal/lab/e2e/mounts, and `TestAnEndThatTheKernelHasForgottenMayBeAKill`, which only plays an old kernel's answer.

**Second reader** A model agrees. The `cat` makes the same calls after a crash as after a success, on any file system. A worker that neither faults nor has a descriptor sends no request, and ext4 keeps no record of it either.
