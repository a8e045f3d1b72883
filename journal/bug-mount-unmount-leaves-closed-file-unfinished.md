# A file that was closed just before an unmount stays "still being written"

**State** Open.

**Seen** In 1 of 30 tries in which `umount(2)` followed `close` at once, on a busy machine. The file is whole, so the error goes the allowed way, but it lasts.

**Cause** The kernel sends the release after `close` has returned, and an unmount discards it. The mount ends with the file open, so the file is [flagged](bug-tools-fenced-half-frame-counts-as-finished.md).

**Fix** None. The mount could release what is left when its connection ends. But `umount -f` ends it in the same way under a writer, whose half of a frame would then count as finished.
Waiting for the kernel to drop the file system would only make that rarer, so it was not built.

**Test** `TestAnUnmountRightAfterACloseLeavesTheFileFinished` in `internal/e2e/mounts/unmount_test.go` is expected to fail.

**Cost** None.

**Known issue** A file that is closed in the instant before its mount is unmounted may count as still being written, and `--when-complete` waits for it. `truncate -s +0 FILE` clears that.

**Attack** It was found by attacking the fix named above.
