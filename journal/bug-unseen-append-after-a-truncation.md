# An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation

**State** Open.

**Found by** a developer (a model), by reading.

**Seen** `new` was appended to a file that another mount had emptied, and three zeros came before it. Nothing is overwritten. `O_APPEND` is right.

**Cause** The kernel makes it a write at its own idea of the end. The mount refuses such a write only if the true end lies [further on](bug-mount-append-goes-to-wrong-place.md).

**What is left to try** Refusing this one with EINTR too, and lowering the kernel's size under the inode's lock. The mount would have to measure that size first, since its bounds are wide after a truncation.

**Test** `TestAnUnseenAppendFollowsAnotherMountsTruncation` is expected to fail.
