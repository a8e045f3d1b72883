# An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation

**State** Partly fixed.

**Found by** a developer (a model), by reading.

**Seen** `new` was appended to a file that another mount had emptied, and three zeros came before it. Nothing is overwritten. `O_APPEND` is right.

The same call also lands at the former end if another mount has left a gap since, by a truncation or by a write further on, and only zeros lie there. If some of those were written, it overwrites them.

**Cause** The kernel makes it a write at its own idea of the end. The mount refuses such a write only if it would cover [written bytes](bug-mount-append-goes-to-wrong-place.md).

**Fix** For a piece beyond the true end, the mount measures the kernel's size. If the piece begins there, and the host's procfs shows an append, it gets EINTR and the size is lowered. The call is then right when it is repeated.
The first version lowered the size without the inode's lock, and its test failed once: the repeat had taken the old size just before.
A piece at the former end of a gap is judged by the host's procfs too. Refusing it without that was tried, and fails programs that fill adjoining ranges.

**What is left** A call that no procfs shows, and a lookup that lowers the size just after the call has taken its offset.
In the first, the append and a `pwrite` at that offset send the same request, so the mount must misplace the one or [fail the other](bug-fix2-rotated-log-fails-a-plain-write.md).
A second reader (a model) did not accept that as a proof. It does not weigh giving reachable mounts the new size before the truncation returns.

**Test** `TestAnUnseenAppendFollowsAnotherMountsTruncation` and `TestAnUnseenAppendFollowsAnotherMountsGap`. `TestAnUnseenAppendFollowsAGapWithoutTheHostsProcfs` is expected to fail.

**Cost** One search of the host's procfs after such a truncation, or at such a gap.
