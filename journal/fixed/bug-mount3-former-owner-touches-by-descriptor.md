# After another mount's `chown`, the former owner can still touch the file by a descriptor

**State** Fixed.

**Found by** an independent tester of the mount (a model). ebf2288e has it too.

**Seen** `futimens(fd, NULL)` set the times of a file that its caller could no longer write, in 10 of 10 calls before the next poll.

**Cause** The mount took "both times now" for a change whose access the kernel has checked. But the kernel checks nothing for the owner that it holds.

**Fix** The shard checks the owner, as for a `chmod`. If she is not, the mount judges her access by the latest mode and ACL, with the groups that procfs shows (`touchIfAllowed`).

**Cost** None for an owner, and two reads and a commit more for a former one.

**Test** "A former owner's touch" in `TestWhatTheKernelTestsBeforeItAsks`, which fails without the fix.
