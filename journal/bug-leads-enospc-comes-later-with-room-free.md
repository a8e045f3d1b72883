# Long after a full cluster has room again, a new descriptor gets ENOSPC for an earlier program's mapping

**State** Open.

**Kind** Wrong answer.

**Promise** "ENOSPC comes from the `write` that is refused, never later" (docs/semantics.md). A lost store is reported "on every descriptor that may have made it", and this one did not exist yet.

**Needs** A cluster that was full while a program stored through a mapping and ended with `munmap`. The job that is started again on that node then fails once more.

**Seen** Real processes, every time. Twenty seconds after room was made, other files could be saved, but open, `pwrite` and `fsync` of that file gave ENOSPC.

**Cause** The mount refuses the write-back (client/write.go:120). By our reading of Linux, the kernel keeps that error in the inode's pages until some later call collects it, whoever makes that. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. That of mount-full-cluster-drops-mapped-stores: a write-back should not be refused for lack of room. For one that is refused all the same, retire the kernel's node when its last handle is released, so that the next open gets a new one. Not tried.
The trap: today this late error is the only sign of the loss, so do not remove it before that other bug is mended.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-enospc-comes-later-with-room-free/run`. It is expected to fail.

**Known issue** After a full cluster has refused a mapping's stores, the next `fsync` of that file can get ENOSPC though there is room. Try again.
