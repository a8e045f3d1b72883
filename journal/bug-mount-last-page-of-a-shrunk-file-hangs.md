# A load from the last page of a file that another mount had shortened hung, beside fstat or write

**State** Partly fixed.

**Seen** For over a minute, while another thread called `fstat` or `pwrite` in a loop. It came with the fix of [the read of a file that is saved again](bug-check-read-beside-overwrite-gives-zeros.md).

**Cause** The mount fills that page only if the kernel will take the new size. Each write made the kernel discard it, and so did each `stat` whose mtime was held back. The read failed after 5 s, and the fault began again.

**Fix** An answer with a smaller size has the true mtime, so the kernel keeps it. And a caller that procfs shows in a page fault gets the page after 250 ms, since the zeros beyond the end are right for a mapping. The next open or lock drops that page.

**Test** `TestRacesWithTheKernelsCache` ("a shrunk file's last page can be loaded beside stats", "and beside writes") in `internal/e2e/mounts/races_test.go`. Both hang without the fix.
`TestAShrunkFilesLastPageBesideWritesInAContainer` in `internal/e2e/mounts/known_test.go` is expected to fail.

**Cost** A `sendfile` through a descriptor that was open already can find the zeros in such a page.

**Known issue** If another mount shortens a mapped file while this machine writes to it without a pause, a load from its last page can hang or get SIGBUS, on a mount that is not root's or is in a container. Publish by renaming.

**Attack** A second reader found and fixed this. A third read it, reran its tests, and found nothing.
