# A writer that dies just after its `munmap` leaves its finished frame unfinished

**State** Open.

**Found by** An independent tester of the mount (a model).

**Seen** A program closed its file, filled the mapping, called `msync` and `munmap`, and at once died of a signal. About 80 of 100 such files stayed "still being written". A signal 5 ms later did no harm, and the last release calls them all finished.

**Cause** The fix for [unseen deaths](bug-unseen-death-leaves-a-finished-file.md) asks how a mapper has ended when the RELEASE is handled. The kernel sends that in the background.

**Fix** None. We keep the other fix, since without it half a cache is called safe. `truncate -s +0` clears the mark.

**Why we think that none exists** Take one program that calls `msync` and `munmap` and is killed, and another that is killed after `msync`, which was only a checkpoint. Both send the same requests. In both the RELEASE is queued by the process itself, carries no process id or time, is not waited for, and precedes any notice of the exit.
If the mount gets a processor only after both have been reaped, it sees the same requests and the same status. So every rule misjudges one of them, and ours errs on the safe side.

**Test** `TestAWriterThatDiesAfterItsUnmappingLeavesItsFileFinished` in internal/lab/e2e/mounts, which is marked.

**A second reader** (a model) accepts that only for a process with no other file open on the mount. With one, the RELEASE comes before or after the dying process's FLUSH, which could tell the two apart.
By reading, that order holds only for a single thread. Of several, one can drop the mappings and end before another closes the files, so the RELEASE of half a cache would come first too. It was not built.
