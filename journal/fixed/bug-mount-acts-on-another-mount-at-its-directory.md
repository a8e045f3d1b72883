# A detached mount held, or unmounted, the file system that had its directory next

**State** Fixed.

**Kind** Others.

**Seen** After `umount -l` and a new mount at the same place, SIGTERM to the old mount's process unmounted the new one. And while a file was open for writing on the old one, the new one's process outlived its unmount.

**Cause** The mount detached itself, and [kept its connection](../limits/bug-mount-unmount-leaves-closed-file-unfinished.md), by the name of its directory.

**Fix** Both first compare the device's number (`internal/mount/device`). The kernel unmounts only by name, so a mount that comes between that look and the unmount is still taken.

**Test** `TestAnotherFileSystemAtTheDirectoryIsLeftAlone` in `internal/mount/device/device_test.go`. Both of its checks fail without the comparison.

**Cost** The first open for writing takes three more system calls. A mount that ends under another file system stays in the table of mounts, as it did before.

**Attack** A second reader sent SIGTERM to mounts in a pid namespace, below a bind mount, with a bind mount of their own, and at a path with a symbolic link. Each unmounted, and `TestUpAsAnOrdinaryUser` still passes.
The test passed 300 times, and 200 with the race detector.
