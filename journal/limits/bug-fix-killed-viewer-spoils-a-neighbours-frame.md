# A killed viewer leaves a frame unfinished that another program had rewritten through a mapping

**State** A limit.

**Known issue** Wrong answer, by one fault: A whole frame counts as left by a dead writer if a viewer that had it mapped for writing is killed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A viewer mapped a frame through `O_RDWR`, and only read. Another program on its mount rewrote the frame through a mapping, and ended well. Once the viewer was killed, the frame was "still being written". ced2b657 calls it finished. This is what [an earlier fix](../fixed/bug-fix-killed-reader-spoils-a-finished-frame.md) leaves.

**Cause** `Abandon` in `client` goes by any write-back of the file, since the kernel does not say whose stores it has.

**At level 3** The first store to a saved page takes a page fault. So the second program's open has the pages saved, and notes how many faults the viewer's process has had. If it has had none by that program's close,
and has no child, those write-backs do not count against it (`internal/mount/bystanders.go`).

**What that left** A viewer that takes any page fault during the rewrite, or was opened after its start, or that the mount cannot see. It sends the same requests as a second writer of those pages, and the verdict errs on the safe side.
Sparing it once another mapper has closed well would call a frame of two writers safe after one had died. Its page tables would tell more if the pages were dropped at each open, but that [loses reads into a mapping](../bug-mount-read-into-mapping-lost.md).

**Cost** An `O_RDWR` open of a file that such a viewer has mapped saves the mount's mapped writes, and waits up to 0.5 s for that.

**Fix** The report no longer says that it is still being written. It states the fact: its writer died. Only a rewrite or a take's acceptance clears that.
The viewer had the frame mapped for writing while it changed, so it is one of its possible writers. A viewer that opens it with `O_RDONLY` never counts.

**Test** `TestAKilledViewerSpoilsNoFrameThatAnotherHasRewritten`, and killed-writer.sh in internal/lab/e2e/mounts.

**Second reader** A model does not count the new words as a fix: the frame is whole, and the process that died wrote none of it. It is a limit, since a write-back does not say whose stores it has.
