# A file that was closed just before an unmount stays "still being written"

**State** Partly fixed.

**Seen** In 1 of 30 tries in which `umount(2)` followed `close` at once, on a busy machine. The file is whole, so the error goes the allowed way, but it lasts.

**Cause** The kernel sends the release after `close` has returned, and an unmount discards it. The mount ends with the file open, so the file is [flagged](bug-tools-fenced-half-frame-counts-as-finished.md).

**Fix** While a file is open for writing, the mount holds a reference to the file system that is no reference to a mount of it, from `fspick(2)` (`internal/mount/device/linger.go`).
An unmount succeeds as before, but the connection lasts until the last such release has been dealt with. `umount -f` ends it at once, as before. The mount guesses at nothing.

A user's mount may not do that. It starts a shell in a new user and mount namespace, opens the copy of its top there, and ends the shell. That leaves a copy of this mount alone, which it keeps until a second after the last release.

The mount must still be at its directory when the file is opened, and a user must be allowed such namespaces. Releasing what is left when the connection ends is no cure for the rest. `fuse_umount_begin` and
`fuse_conn_destroy` both call `fuse_abort_conn`, and the device gives ENODEV for both. Only `fuseblk` and virtiofs get a DESTROY. So a mount that wakes late cannot tell a clean unmount from a forced one under a writer,
whose half of a frame would count as finished. An open descriptor of the top would work for anybody, but makes an unmount just after a close fail with EBUSY.

inotify tells anybody of a last close, but does so after `umount -f` too, and not which came first. What remains is a false alarm, and loses nothing.

**Test** `TestAnUnmountRightAfterACloseLeavesTheFileFinished` in `internal/lab/e2e/mounts/unmount_test.go`. It fails without the fix, as `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast` does without the copy. `TestAForcedUnmountUnderAWriterLeavesTheFileUnfinished` guards the other side.
`TestAnUnmountRightAfterACloseOnAMountThatHasMoved` in `internal/lab/e2e/mounts/known_test.go` is expected to fail.

**Cost** An open for writing takes one more system call and its release another, unless another file is open for writing. On a user's mount it takes a shell, if no file has been open for writing for a second.
That open took 60 to 100 ms on an overloaded machine, against 2 ms for root's.
That mount's process ends up to a second later after an unmount, and while the shell lasts it keeps all the machine's file systems alive.

**Known issue** On a mount that has left its first directory, or a user's where user namespaces are forbidden, a file that is closed in the instant before the unmount may count as still being written, and `--when-complete` waits for it. `truncate -s +0 FILE` clears that.

**Attack** It was found by attacking the fix named above. A second reader found that the reference [could be to another file system](bug-mount-acts-on-another-mount-at-its-directory.md).
Its tests pass on Linux 6.1. SIGTERM in place of the unmount left the file finished in 20 of 20 tries, though by the code nothing waits for the release then.
While a user's mount held its copy, another file system ended at once when it was unmounted. After a mixed load the mount could be unmounted, its process had ended 3 s later, and no descriptor had leaked.
By Linux's code, as remembered, what is mounted inside this mount stays alive with the copy. That was not tried.
