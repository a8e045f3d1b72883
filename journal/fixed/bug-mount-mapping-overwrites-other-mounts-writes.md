# A mapping undid another mount's confirmed writes to bytes that it never touched

**State** Fixed. The comparison that is described here [lost writes itself](bug-limit-mapped-write-is-merged-away.md), and has been replaced.

**Seen** Five bytes that another mount had synced were back to their old value, and five that it had appended were zeros.

**Cause** A write-back carries whole pages, and the mount saved them whole.

**Fix** The mount keeps each mappable page as the kernel last read it or wrote it back. Under the write lease it checks whether another client has changed the file since, and if so
saves only the bytes that differ (`internal/mount/writeback.go`). Beyond 256 MiB it keeps only a sum of each page. If the other client has changed such a page itself, the stores are refused with EIO.

A store of the value that the page already shows cannot be seen, by any means that FUSE has. The other client's byte then stays. A lock before the store avoids that.
Holding the write lease while pages are mapped was rejected: each page fault would take it from the other mounts, and drop all their pages.

**Test** `TestMappingsLoseNothing` ("another mount's bytes stay") in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix. So does "a page that cannot be merged gives an error" in `internal/lab/e2e/mounts/races_test.go`. The reproducer says "right".

**Cost** Up to 256 MiB for each mount, and by estimate 2% of the mappable pages that have been touched, until the file's last `O_RDWR` descriptor and mapping are gone. Before Linux 6.6, reads count too.

**Attack** A second reader read the fix and reran the reproducer, which says "right". After one byte from another mount, anywhere in the file, every page was saved run by run: an `msync` of 2 MiB of small numbers took 2 s, and one of 32 MiB did not end in 39 s.
A page that the other client has left alone is now read again and saved whole, which takes under a second for those 32 MiB ("pages that they do not share are saved whole" in `TestRacesWithTheKernelsCache`).
