# A killed viewer leaves a frame unfinished that another program had rewritten through a mapping

**State** Open.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A viewer mapped a frame through `O_RDWR`, and only read. Another program on its mount rewrote the frame through a mapping, and ended well. Once the viewer was killed, the frame was "still being written". ced2b657 calls it finished. This is what [an earlier fix](bug-fix-killed-reader-spoils-a-finished-frame.md) leaves.

**Cause** `Abandon` in `client` goes by any write-back of the file, since the kernel does not say whose stores it has.

**Fix** None has been tried. Sparing the viewer once another mapper has closed well would call a frame of two writers safe after one had died.

**Test** `internal/lab/e2e/reproducers/testdata/fix-killed-viewer-spoils-a-neighbours-frame/run`, marked as expected to fail.
