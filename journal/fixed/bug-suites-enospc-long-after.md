# Long after the cluster has room again, another program's write, read or cat gets ENOSPC

**State** Fixed.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). For a refused store it names only `msync`, `fsync` and `close`, on descriptors "that may have made it".

**Needs** The cluster was full for a moment, while a process on this mount had stores in a mapping. That process ended without `msync`. Garbage is enough to fill it (suites-garbage-gives-enospc).

**Seen** Every time, 10 s after the room was back, on descriptors opened only then: `pwrite` and `pread` failed with ENOSPC, and `cat` said "No space left on device". Files that were not mapped were fine.
xfstests' holetest ignores the result of `pwrite`, so there this looks like one lost write.

**Cause** `writeBack` gives the kernel the error (internal/mount/data.go:129). The kernel keeps it as a flag of the inode, and hands it to whoever next waits for write-back.
Every read and write through a direct handle does so, and every `close`. The flag has no age, and belongs to no descriptor. EIO from a fenced write-back should behave in the same way. (Line numbers are those of 34e1abb.)

**Fix** A write-back [is never refused for lack of room](bug-mount-full-cluster-drops-mapped-stores.md), so the kernel has no such error to keep. It was never told of an EIO.

**Test** `TestStoresThroughAMappingAreSavedOnAFullCluster` in `internal/lab/e2e/full_test.go`. Without the fix, a new descriptor's read got ENOSPC. The original reproducer passes.

**Cost** That of the other fix.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes.
