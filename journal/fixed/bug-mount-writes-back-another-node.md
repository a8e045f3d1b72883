# A change left stores out if their file was also mapped as another node

**State** Fixed.

**Kind** Wrong answers.

**Seen** A process had a file mapped for writing, and for reading by a lookup that had been made while a write waited for a paused client. A snapshot lacked its earlier stores.

**Cause** Procfs gives both nodes the same inode number, and [the mount](bug-mount-mapped-store-missing-before-done.md) wrote back whichever came first. By the code, before Linux 6.16 it then waited for the other node's release, and so did every later change of that user.

**Fix** Only a writable mapping counts, and all of those belong to one node. The release is known by its handle, so the wait ends whichever node was opened, and also if two are under way (`internal/mount/mappings.go`).

**Test** `TestStoresPrecedeChangesIfTheFileIsMappedAsTwoNodes` in `internal/lab/e2e/mounts/mappers_test.go`, which fails without the fix. It passes on Linux 6.1 too, where it was not run without the fix.

**Cost** None.

**Attack** A second reader mapped the other node at the address where the mount had last found the file, and a snapshot lacked a store again. The mount now remembers no address while two nodes are open, and the test has that case, which failed first.
The mode of the link in procfs does not tell the two apart: that was tried, and the test still failed.
By reading, only a flush and a release can carry one of the mount's own handles. They are opened to read and never mapped, so the kernel picks none for a write-back, and the mount makes no other call with them.
A security module that reads each file as it is opened, as IMA can, would send a read with one, which would have crashed the mount. It now gets EIO (`TestAReadThroughTheMountsOwnHandleIsRefused`, which panics without that). No such module was tried.
A third reader took such a handle from a real mount with `pidfd_getfd`. A read gave EIO, `fstat`, a seek and read-ahead did no harm, and later stores were saved. An `fsync` through it crashed the mount, and by the code so would a lock.
That was left: it takes the right to trace the mount, which is the right to end it. A scanner that read each file before it allowed the open, through fanotify, gets handles of its own. Beside it, 20 of 20 snapshots
had their stores, on root's mount and in a pid namespace. The test of two nodes failed again when the old address was kept.
