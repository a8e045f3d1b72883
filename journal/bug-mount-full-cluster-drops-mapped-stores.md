# On a full cluster, a store to space that posix_fallocate reserved is dropped in silence, and later writes succeed

**State** Open.

**Kind** Broken promise, and silent loss of writes that were not confirmed.

**Promise** P2, and "no write succeeds after one that was dropped in silence" (docs/semantics.md). The same page admits that the store is lost, and that `fallocate` reserves nothing.

**Needs** A full cluster, and a program that closes its descriptor after `mmap` and ends with `munmap`, which is the usual way.

**Seen** Every time. No call on the frame failed, and the snapshot had `done` beside a frame of zeros.

**Cause** A write-back is refused as soon as the stores say that they are full (client/write.go:120), although they still have their margin.
`refuseWriteBackLocked` (client/loss.go:73) fails the file's handles, but does not make the mount stuck, and `munmap` has no result. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. The stores were accepted long ago, so a write-back should use the margin like any accepted write, and not be refused. Refuse at the open for writing, or at `fallocate`, instead.
If one is lost all the same, count it as a loss that must be reported before any other change succeeds (see mount-done-marker-without-frame for what a report is).
The trap is that large mappings can then exceed the margin: see mount-full-cluster-loses-accepted-writes. Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-full-cluster-drops-mapped-stores/run`. It is expected to fail.

**Known issue** On a full cluster, stores to a mapping can be dropped without an error. End with `msync`, and check its result.
