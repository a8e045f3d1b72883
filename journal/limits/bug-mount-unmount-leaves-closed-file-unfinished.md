# A file that was closed just before an unmount stays "still being written"

**State** A limit.

**Known issue** Wrong answer, by a race: On a user's mount, a file that is closed just before the unmount can count as unfinished.

**Seen** In 1 of 30 tries in which `umount(2)` followed `close` at once, on a busy machine. The file is whole, so the error goes the allowed way, but it lasts.

**Cause** The kernel sends the release after `close` has returned, and an unmount discards it. The mount ends with the file open, so the file is [flagged](../fixed/bug-tools-fenced-half-frame-counts-as-finished.md).

**Fix** The mount keeps [a private copy of itself](../private-copy.md), which keeps the connection until the last release has been dealt with. An unmount succeeds as before, and `umount -f` still ends the connection at once.
The first fix took a reference at each open for writing, by the mount's directory, and so failed once the mount had left that.

A user who may make no user namespace has no copy, and a mount that is left only in another mount namespace has given it up. Releasing what is left when the connection ends is no cure for the rest. `fuse_umount_begin` and
`fuse_conn_destroy` both call `fuse_abort_conn`, and the device gives ENODEV for both. Only `fuseblk` and virtiofs get a DESTROY. So a mount that wakes late cannot tell a clean unmount from a forced one under a writer,
whose half of a frame would count as finished. An open descriptor of the top would work for anybody, but makes an unmount just after a close fail with EBUSY.

inotify tells anybody of a last close, but does so after `umount -f` too, and not which came first. What remains is a false alarm, and loses nothing.

**Test** `TestAnUnmountRightAfterACloseLeavesTheFileFinished` in `internal/lab/e2e/mounts/unmount_test.go`. It fails without the fix, as `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast` does without the copy. `TestAForcedUnmountUnderAWriterLeavesTheFileUnfinished` guards the other side.
`TestAnUnmountRightAfterACloseOnAMountThatHasMoved` failed with the first fix.

**Attack** This is about the first fix. It was found by attacking the fix named above. A second reader found that the reference [could be to another file system](../fixed/bug-mount-acts-on-another-mount-at-its-directory.md).
Its tests pass on Linux 6.1. SIGTERM in place of the unmount left the file finished in 20 of 20 tries, though nothing waited for the release then. [Now the mount does](../fixed/bug-stopping-mount-finishes-a-cut-file.md).
While a user's mount held its copy, another file system ended at once when it was unmounted. After a mixed load the mount could be unmounted, its process had ended 3 s later, and no descriptor had leaked.
By Linux's code, as remembered, what is mounted inside this mount stays alive with the copy. That was not tried.
