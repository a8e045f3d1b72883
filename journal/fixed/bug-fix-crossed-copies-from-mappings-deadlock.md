# Two mounts that wrote from a mapping into each other's file waited for each other

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Each had its own file mapped, and passed 4 MiB of that to a `write` of the other's. With no fault, one call took 31 s or more. It came with [pages under the lease](../mapped-pages-under-the-lease.md).

**Cause** A `write` keeps its file's lease between its pieces. The next piece's page fault waited for the lease that the other kept in the same way.

**Fix** A client that keeps a recalled lease for a write tells the shard which leases it awaits, with those that their holders await. One that finds its own among them is in a ring, of up to 64 (`client/crossed_writes.go`).
Its fills then go on without the lease, but only while the write waits for its source. Those pages are dropped before each piece is answered, or the program's next store to them would give EIO.

An earlier fix was undone, since [it lost mapped writes in an outage](bug-fix-outage-beside-a-copy-loses-mapped-writes.md): it took any stalled write whose lease was recalled for a ring.
Cutting the write in two would have ended the wait too, but would let another mount's bytes between the halves with no error. Matching the fill's thread would miss hidden callers, and a page that another thread has locked.

**Test** `TestWritesThatCopyFromEachOthersFilesGoOn` in `internal/lab/sim`, and `TestMountsCopyFromTheirMappingsIntoEachOthersFiles` on real mounts.

**Cost** Such a pair of copies took about 0.2 s on a busy machine. Where the mount cannot trace the writer, each piece waits 50 ms, and the pair took 0.5 s, to which [a later fix](bug-check3-plain-writes-cost-a-bystander-its-mapped-write.md) adds 1.5 s. It took 3 or 6 s there when a commit had to wait for the write, as for any untraced overwrite.
Another thread that stores to the source during such a copy can get EIO from `msync`, if the other mount changes that page.

**Attack** An independent tester (a model) found that rings of three still stall: for 1.2 s, for 6.2 s beside a thread that syncs, and for 10.7 s in a container.
