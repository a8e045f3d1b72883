# An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation

**State** Fixed.

**Found by** a developer (a model), by reading.

**Seen** `new` was appended to a file that another mount had emptied, and three zeros came before it. Nothing is overwritten. `O_APPEND` is right.

The same call also lands at the former end if another mount has left a gap since, by a truncation or by a write further on, and only zeros lie there. If some of those were written, it overwrites them.

**Cause** The kernel makes it a write at its own idea of the end. The mount refuses such a write only if it would cover [written bytes](../limits/bug-mount-append-goes-to-wrong-place.md).

**Fix** For a piece beyond the true end, the mount measures the kernel's size. If the piece begins there, and the host's procfs shows an append, it gets EINTR and the size is lowered. The call is then right when it is repeated.
The first version lowered the size without the inode's lock, and its test failed once: the repeat had taken the old size just before.
A piece at the former end of a gap is judged by the host's procfs too. Refusing it without that was tried, and fails programs that fill adjoining ranges.

**What is left** A call that no procfs shows, and a lookup that lowers the size just after the call has taken its offset.
In the first, the append and a `pwrite` at that offset send the same request, so the mount must misplace the one or [fail the other](bug-fix2-rotated-log-fails-a-plain-write.md).
A second reader (a model) did not accept that as a proof. It does not weigh giving reachable mounts the new size before the truncation returns.

**The argument for a limit** Callers in containers are now traced, so only io_uring, `io_submit` and a user's mount under Yama are left. A fix needs the call's `RWF_APPEND`, which FUSE does not pass on and procfs does not show there.

| Without that flag | Why not |
|---|---|
| EINTR for every untraced write at the former end | It fails each plain writer of a log that another mount rotates, and programs that fill adjoining ranges. C's `stdio` does not repeat the call. Both were tried, and were bugs. |
| Give other mounts the new size before a truncation or a gap returns | An open need send nothing, so a shard does not always know those mounts. A mount that is paused would either hold up those calls, or meet the same case when it resumes. And an append that has taken its offset is not helped. |

**Second reader** A model does not agree, so it is open. `fuse_write_flags` does drop the flag, but the second way needs no flag, and what stands against it is cost.
A mount could tell the shard of each open for writing. A truncation or a gap could then wait until those mounts have ended their writes and taken the new size, or are fenced, as a write waits for a lease. That is a wait, and has not been tried.

## How it ended

The case is now an error. An untraced write gets EINTR if it begins at a size that the kernel may have given to an append, and the file ends elsewhere. That is one rule for bytes, gaps and truncations,
and the mount no longer reads the file to look for a gap. It gives the kernel the true size, so the repeated call is right whichever kind it is. [The plain write's error](../bug-untraced-write-at-a-former-end-gets-eintr.md) stays listed.

| Option | Verdict |
|---|---|
| Register each open for writing at the shard, and have truncations and gaps recall those | Exact, but a round trip for each save. Not built. |
| Refuse every offset up to the upper bound of the kernel's size | That bound stays high after a mount's own `O_TRUNC`, so sparse writes would fail on a single mount. |
| Measure the kernel's size when the piece comes | A lookup can have lowered it since the call took its offset. |
| **Remember each size that a lower one has replaced** (`formerEnds`), until a truncation or a measurement under the inode's lock | Chosen. It also covers that lookup, and an `O_TRUNC` on the same mount. |

A direct write has the size lowered under its own lock, so its first repeat succeeds. The kernel takes no size during a cached one, whose repeats are refused until a marker has had the lock.
A mount that cannot reach itself cannot lower the size. It answers ESTALE until a `stat`, since after EINTR a program would try for ever.

**A wrong guess** The kernel takes no lock while it asks for an open with `O_TRUNC`, but it does before that call returns. A test that waited for the open beside a stalled append hung.

**Test** `TestAnUntracedAppendFollowsAnotherMountsGapOrTruncation`, `TestAnUntracedAppendFollowsATruncationThatItsMountLearnsMeanwhile` and `TestAnUntracedWriteIsNotRefusedForEverOnAMountThatCannotReachItself`.

**Cost** No request for a plain save. Traced callers are never refused.
