# Long after the cluster has room again, another program's write, read or cat gets ENOSPC

**State** Open.

**Kind** Wrong answer. It comes once for each file, and nothing more is lost unless the program ignores the result.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). For a refused store it names only `msync`, `fsync` and `close`, on descriptors "that may have made it".

**Needs** The cluster was full for a moment, while a process on this mount had stores in a mapping. That process ended without `msync`. Garbage is enough to fill it (suites-garbage-gives-enospc).

**Seen** Every time, 10 s after the room was back, on descriptors opened only then: `pwrite` and `pread` failed with ENOSPC, and `cat` said "No space left on device". Files that were not mapped were fine.
xfstests' holetest ignores the result of `pwrite`, so there this looks like one lost write.

**Cause** `writeBack` gives the kernel the error (internal/mount/data.go:129). The kernel keeps it as a flag of the inode, and hands it to whoever next waits for write-back.
Every read and write through a direct handle does so, and every `close`. The flag has no age, and belongs to no descriptor. EIO from a fenced write-back should behave in the same way. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Tell the kernel that the write-back succeeded, and report the loss only through the handles, as `lostStoresLocked` (client/loss.go:81) already does. With that the reproducer passed.
The trap is that the flag is now the only report for a descriptor that cannot be mapped, although `fsync` of any descriptor confirms mapped stores. So `Sync` and `Flush` must fail on all that were open then.
A loss that nobody has heard of must also still be reported: see mount-full-cluster-drops-mapped-stores.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/suites-enospc-long-after/run`. It is expected to fail.

**Known issue** After a full cluster has refused a mapping's stores, another program's `read` or `write` of that file can get ENOSPC once. Try again.
