# A load from the last page of a file that another mount had shortened hung, beside fstat or write

**State** Fixed.

**Seen** For over a minute, while another thread called `fstat` or `pwrite` in a loop. It came with the fix of [the read of a file that is saved again](../bug-check-read-beside-overwrite-gives-zeros.md).

**Cause** The mount fills that page only if the kernel will take the new size. Each write made the kernel discard it, and so did each `stat` whose mtime was held back. The read failed after 5 s, and the fault began again.

**Fix** The mount lowers the kernel's size by a lookup of its own, measures it, and then fills the page (`internal/mount/gauge.go`). Writes to the file wait meanwhile, so that they cannot void that answer.
An answer with a smaller size has the true mtime, so the kernel keeps it.

An earlier fix gave the page after 250 ms to a caller that procfs showed in a page fault. That left the hang in containers and on users' mounts, and left zeros for `sendfile`.

**Test** `TestRacesWithTheKernelsCache` ("a shrunk file's last page can be loaded beside stats", "and beside writes") and `TestAShrunkFilesLastPageBesideWritesInAContainer`, in `internal/lab/e2e/mounts/races_test.go`.
The last hung in three of four runs with the earlier fix. `TestAFileThatHasShrunkCanBeMappedOnADetachedMount` covers a mount that cannot reach itself.

**Cost** A write can wait 250 ms. After `umount -l` the mount cannot reach itself, and gives that page at once, so `sendfile` can find [its zeros](../bug-check-read-beside-overwrite-gives-zeros.md) there.

**Attack** A second reader found this, and made the earlier fix. A third ran the present one on Linux 6.1 and on a user's mount, and beside appends and changes to the top. No reading took much over a second.
By the code, while somebody keeps the top locked before the mount's first lookup, each short page waits 10 s and is then given unmeasured. A mount that is killed during that lookup [needs its guard](../limits/bug-mount-callers-hang-without-the-guard.md).
