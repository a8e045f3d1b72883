# A change left stores out if their file was also mapped as another node

**State** Fixed.

**Kind** Wrong answers.

**Seen** A process had a file mapped for writing, and for reading by a lookup that had been made while a write waited for a paused client. A snapshot lacked its earlier stores.

**Cause** Procfs gives both nodes the same inode number, and [the mount](bug-mount-mapped-store-missing-before-done.md) wrote back whichever came first. By the code, before Linux 6.16 it then waited for the other node's release, and so did every later change of that user.

**Fix** Only a writable mapping counts, and all of those belong to one node. The release is known by its handle, so the wait ends whichever node was opened, and also if two are under way (`internal/mount/stores.go`).

**Test** `TestStoresPrecedeChangesIfTheFileIsMappedAsTwoNodes` in `internal/e2e/mounts/mappers_test.go`, which fails without the fix. It passes on Linux 6.1 too, where it was not run without the fix.

**Cost** None.

**Attack** Only by its author.
