# An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation

**State** Open.

**Found by** a developer (a model), by reading.

**Seen** `new` was appended to a file that another mount had emptied, and three zeros came before it. Nothing is overwritten. `O_APPEND` is right.

The same call also lands at the former end if another mount has left a gap since, by a truncation or by a write further on, and only zeros lie there. If some of those were written, it overwrites them.

**Cause** The kernel makes it a write at its own idea of the end. The mount refuses such a write only if it would cover [written bytes](bug-mount-append-goes-to-wrong-place.md).

**What is left to try** Refusing this one with EINTR too, and lowering the kernel's size under the inode's lock. The mount would have to measure that size first, since its bounds are wide after a truncation. Refusing a write into a gap was tried, and fails programs that fill adjoining ranges.

**Test** `TestAnUnseenAppendFollowsAnotherMountsTruncation` is expected to fail.
