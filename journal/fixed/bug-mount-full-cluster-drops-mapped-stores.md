# On a full cluster, a store to space that posix_fallocate reserved is dropped in silence, and later writes succeed

**State** Fixed.

**Promise** P2, and "no write succeeds after one that was dropped in silence" (docs/semantics.md). The same page admits that the store is lost, and that `fallocate` reserves nothing.

**Needs** A full cluster, and a program that closes its descriptor after `mmap` and ends with `munmap`, which is the usual way.

**Seen** Every time. No call on the frame failed, and the snapshot had `done` beside a frame of zeros.

**Cause** A write-back is refused as soon as the stores say that they are full (client/write.go:120), although they still have their margin.
`refuseWriteBackLocked` (client/fenced.go:73) fails the file's handles, but does not make the mount stuck, and `munmap` has no result. (Line numbers are those of 34e1abb.)

**Fix** A write-back is never refused for lack of room. It may reserve all of the margin, and beyond that it waits, outside the log ([the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md)). That removes the limit on B14 for mappings.
`fallocate` still reserves nothing: every overwrite takes new space, so no amount would be enough.

**Test** `TestStoresThroughAMappingAreSavedOnAFullCluster` in `internal/lab/e2e/full_test.go`, and `TestAWriteBackIsNeverRefusedForLackOfRoom` in `client/room_test.go`. They failed without the fix. The original reproducer passes.

**Cost** A program that stores more than the margin on a full cluster waits in `msync`, `munmap`, `close` or its exit until room is made or the mount is fenced. The kernel does not let a signal end that.
The changes that those stores precede wait too, so room may have to be made through another mount.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes. That its wait holds up deletions is [an open bug](../limits/bug-deleting-waits-behind-writes-without-room.md).
Not tried: more than 128 waiting write-backs, which would take all of the kernel's background requests, and so hold up the mount's read-ahead too.
