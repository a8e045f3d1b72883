# Long after a full cluster has room again, a new descriptor gets ENOSPC for an earlier program's mapping

**State** Fixed.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). A lost store is reported "on every descriptor that may have made it", and this one did not exist yet.

**Needs** A cluster that was full while a program stored through a mapping and ended with `munmap`. The job that is started again on that node then fails once more.

**Seen** Real processes, every time. Twenty seconds after room was made, other files could be saved, but open, `pwrite` and `fsync` of that file gave ENOSPC.

**Cause** The mount refuses the write-back (client/write.go:120). By our reading of Linux, the kernel keeps that error in the inode's pages until some later call collects it, whoever makes that. (Line numbers are those of 34e1abb.)

**Fix** A write-back [is never refused for lack of room](bug-mount-full-cluster-drops-mapped-stores.md), so the kernel has no such error to keep. It was never told of an EIO.

**Test** `TestStoresThroughAMappingAreSavedOnAFullCluster` in `internal/lab/e2e/full_test.go`. Without the fix, a new descriptor's read got ENOSPC. The original reproducer passes.

**Cost** That of the other fix.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes.
