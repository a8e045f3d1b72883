# Snapshots hold part of a single write()

**State** Partly fixed.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md promises that a `write()` of up to 32 MiB is whole, with three exceptions. The first case below is not among them.

**Needs** No fault, except for the last case. Writes above 32 MiB and a `writev` of scan lines are ordinary for renderers. Such a file is still open, so the snapshot marks it as unfinished.

**Seen** All five, in every run: (1) the fourth of four writes of 10,160 KiB; (2) one of 40 MiB; (3) a `writev` of 1,000 rows of 1,000 bytes, beside another file's `fsync`; (4) 4 MiB with `RWF_DSYNC`;
(5) a write whose source stalls for 3 s. A plain write of 4 MiB was whole in about 200 snapshots.

**Cause** FUSE does not mark the last piece, so internal/mount/data.go:68-78 guesses. In (1), writes that end on a full piece are counted as one (client/internal/writelog/split.go:69), and cut at 32 MiB (:75). (Line numbers are those of 34e1abb.)

**Fix** All cases but (4) are fixed wherever the mount can watch the caller: root's mount, with the caller in its pid namespace, on a kernel that has `/proc/PID/io`.
The kernel counts each thread's writes as they return. The mount reads that count with every piece that may have a successor (`internal/mount/calls.go`). Pieces with one count are one call, and a greater count shows that it is over.
An unchanged count shows that it is under way, if the thread was in a `write` of that file while its first piece waited. A cut looks at each split write, takes those that have returned, and [leaves out](bug-mount-slow-writer-gets-mount-fenced.md) those that have not.
The limit of 32 MiB is now the kernel's own, 2 GiB, for the library too.

The attempt to fix (4) failed, and was taken out. It left a piece unconfirmed whenever the caller's buffers showed that another would follow. That made the write whole. But if the mount is fenced or dies in the middle of the call,
the kernel returns the length of the pieces so far, and no answer makes it return an error instead. Under `RWF_SYNC` that count confirms the bytes, and they were lost. So a piece must be committed before it is answered,
and the next is not sent before that: the write cannot be both whole and confirmed. Lost confirmed data is the worse of the two, and breaks P1 and P4.

The first proposal, to wait for the inode's lock, was not built. Such a probe can only say "over", and never "still under way", so a stalled write would hold up all others. It also needs a descriptor of the file.

What remains:
- A caller in another pid namespace, one that the mount may not trace, a 32-bit one, asynchronous writes, `splice` and `sendfile` get the old guesses. A user's mount under Yama sees the count and not the call, so it sees every end, but takes a long silence for one too.
  Their requests look the same whether or not more follow. To hold such a write back until something shows its end would put it behind later writes, which breaks P2 itself, or stop the whole mount.
- A write whose source stalls for 15 s is cut if another client wants the file, a descriptor of it is closed, or other writes need its memory. The lease must go before a fence, and its pieces have been answered and cannot be taken back.
  The limit is 3 s if a mapping of the same file was written back meanwhile, or more than 128 writes are under way, since the write cannot be left out then.
  One of more than 32 MiB is cut once another client has waited 15 s for the file, however fast its source is.
- Case (4).

"A snapshot may hold B's write without A's earlier one" is no breach of P2, which orders each client's writes by themselves. It cannot be removed: A's write may still be in A's memory when A tells B, and a snapshot may not wait for A (P5).
For a write that A had confirmed, the window is only while the snapshot is being made. Closing it would make each shard's commits wait for all other shards of every snapshot. That was not tried.

**Test** "the end of a write is observed" and "a stalled write holds up nothing" in `TestMounts`, and `client/split_test.go`. **The original reproducer still fails**, on case (4) alone.
`TestAWriteWithRWFDSYNCIsWhole` and `TestAWriteThatCannotBeWatchedIsWhole` show what remains, and are expected to fail.

**Cost** Each write of 256 bytes or more reads two files in procfs. An asynchronous write whose caller never sleeps is answered 1 s late. With all the fixes, `dd` with blocks of 4 KiB [fell from about 130 to 25 MB/s](../docs/performance.md#what-the-fixes-since-34e1abb-cost), and blocks of 64 KiB and more showed no difference. A write stays in memory until all of it is committed, so one may exceed the backlog by 2 GiB. While the backlog is full, only the longest goes beyond 32 MiB. No format changes.

**Known issue** If a mount cannot watch a writer (from another pid namespace, as a user's mount, or for asynchronous writes), if a write holds others up for seconds, or under `pwritev2`'s `RWF_SYNC`, a snapshot can hold part of one large `write` or `writev`. The snapshot marks that file as unfinished; trust only closed files.

**Attack** A second reader took out the fix of (4), as above. "each piece under RWF_DSYNC is confirmed" in `TestMounts` fails with it.
They also found that [a splice was taken for part of the next write](bug-mount-splice-taken-for-a-write.md), and that [a long write could get its mount fenced](bug-mount-long-write-gets-mount-fenced.md).
`TestSnapshotsHoldJustTheWritesThatHaveReturned` compares overwrites, appends, truncations and closes of two files with a model, with jobs in flight. It found nothing in 200 seeds.
On a real mount, a `done` marker came after writes by `io_uring`, `io_submit` and `splice`, and after one just before `execve`. Quotas, a thread's end and reused thread numbers were only read. Several writes of gigabytes at once were not tried.
