# A writer that dies just after its `munmap` leaves its finished frame unfinished

**State** Fixed.

**Found by** An independent tester of the mount (a model).

**Seen** A program closed its file, filled the mapping, called `msync` and `munmap`, and at once died of a signal. About 80 of 100 such files stayed "still being written". A signal 5 ms later did no harm, and the last release calls them all finished.

**Cause** The fix for [unseen deaths](../bug-unseen-death-leaves-a-finished-file.md) asks how a mapper has ended when the RELEASE is handled. The kernel sends that in the background.

**At level 3** There was no fix. We keep the other fix, since without it half a cache is called safe. `truncate -s +0` clears the mark.

**Why we think that none exists** Take one program that calls `msync` and `munmap` and is killed, and another that is killed after `msync`, which was only a checkpoint. Both send the same requests. In both the RELEASE is queued by the process itself, carries no process id or time, is not waited for, and precedes any notice of the exit.
If the mount gets a processor only after both have been reaped, it sees the same requests and the same status. So every rule misjudges one of them, and ours errs on the safe side.

**A second reader** (a model) accepts that only for a process with no other file open on the mount. With one, the RELEASE comes before or after the dying process's FLUSH, which could tell the two apart.
By reading, that order holds only for a single thread. Of several, one can drop the mappings and end before another closes the files, so the RELEASE of half a cache would come first too. It was not built.

**Fix** The report no longer says that it is still being written. It states the fact: its writer died. Only a rewrite or a take's acceptance clears that.
The process has indeed died of a signal, and no rule can tell whether it had finished.

**Test** killed-writer.sh in internal/lab/e2e/mounts.

**Second reader** A model agrees that the report is now true. It is false before Linux 6.15 for a mapper that ended well and was reaped first, whose status the kernel has forgotten. That is listed as a limit.
