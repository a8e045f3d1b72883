# Snapshots hold part of a single write()

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Wrong answer, by an unusual program: A snapshot can hold part of one `write` that stalls or is asynchronous. The file counts as unfinished.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md promises that a `write()` of up to 32 MiB is whole, with three exceptions. The first case below is not among them.

**Needs** No fault, except for the last case. Writes above 32 MiB and a `writev` of scan lines are ordinary for renderers. Such a file is still open, so the snapshot marks it as unfinished.

**Seen** All five, in every run: (1) the fourth of four writes of 10,160 KiB; (2) one of 40 MiB; (3) a `writev` of 1,000 rows of 1,000 bytes, beside another file's `fsync`; (4) 4 MiB with `RWF_DSYNC`;
(5) a write whose source stalls for 3 s. A plain write of 4 MiB was whole in about 200 snapshots.

**Cause** FUSE does not mark the last piece, so internal/mount/data.go:68-78 guesses. In (1), writes that end on a full piece are counted as one (client/internal/writelog/split.go:69), and cut at 32 MiB (:75). (Line numbers are those of 34e1abb.)

**Fix** All cases but (4) are fixed. The first fix read `/proc/PID/io` with every piece, and so worked only for callers that the mount could trace. [A marker](marker.md) has replaced it.
A cut looks at each split write, takes those that have returned, and [leaves out](fixed/bug-mount-slow-writer-gets-mount-fenced.md) those that have not.
The limit of 32 MiB is now the kernel's own, 2 GiB, for the library too.

The attempt to fix (4) failed, and was taken out. It left a piece unconfirmed whenever the caller's buffers showed that another would follow. That made the write whole. But if the mount is fenced or dies in the middle of the call,
the kernel returns the length of the pieces so far, and no answer makes it return an error instead. Under `RWF_SYNC` that count confirms the bytes, and they were lost. So a piece must be committed before it is answered,
and the next is not sent before that: the write cannot be both whole and confirmed. Lost confirmed data is the worse of the two, and breaks P1 and P4.

What remains:
- If neither the kernel's size nor procfs shows where a call began, commits wait for it, and cut it once its source has stalled for 3 s. That is so for an overwrite, or after a `stat`, by a caller that the mount cannot trace.
- The pieces of an asynchronous write can overtake each other, and a piece out of order is taken for a new call. `splice` and `sendfile` give up the lock between pipefuls.
- A `writev` of over 64 buffers that goes back over its thread's last writes, and stalls before its first piece, can be taken to include them. They are then committed with it, behind later changes of other files.
- A write whose source stalls for 15 s is cut if another client wants the file, a descriptor of it is closed, or other writes need its memory. The lease must go before a fence, and its pieces have been answered and cannot be taken back.
  The limit is 3 s if a mapping of the same file was written back meanwhile, or more than 128 writes are under way, since the write cannot be left out then.
  One of more than 32 MiB is cut once another client has waited 15 s for the file, however fast its source is.
- Case (4).

"A snapshot may hold B's write without A's earlier one" is no breach of P2, which orders each client's writes by themselves. It cannot be removed: A's write may still be in A's memory when A tells B, and a snapshot may not wait for A (P5).
For a write that A had confirmed, the window is only while the snapshot is being made. Closing it would make each shard's commits wait for all other shards of every snapshot. That was not tried.

**Test** "the end of a write is observed" and "a stalled write holds up nothing" in `TestMounts`, `internal/lab/e2e/mounts/marker_test.go`, `client/split_test.go` and `client/runs_test.go`. **The original reproducer still fails**, on case (4) alone.
"each piece under RWF_DSYNC is confirmed" in `TestMounts` and `TestASnapshotThatCutsAWriteMarksItsFileAsUnfinished` pin what remains.

**Cost** A write stays in memory until all of it is committed, so one may exceed the backlog by 2 GiB. While the backlog is full, only the longest goes beyond 32 MiB. No format changes.

**What is left** If a write's source stalls for seconds while others wait, if the write is asynchronous, or under `pwritev2`'s `RWF_SYNC`, a snapshot can hold part of one large `write` or `writev`. The snapshot marks that file as unfinished; trust only closed files.

**Attack** This is about the first fix. A second reader took out the fix of (4), as above. "each piece under RWF_DSYNC is confirmed" in `TestMounts` fails with it.
They also found that [a splice was taken for part of the next write](fixed/bug-mount-splice-taken-for-a-write.md), and that [a long write could get its mount fenced](fixed/bug-mount-long-write-gets-mount-fenced.md).
`TestSnapshotsHoldJustTheWritesThatHaveReturned` compares overwrites, appends, truncations and closes of two files with a model, with jobs in flight. It found nothing in 200 seeds.
On a real mount, a `done` marker came after writes by `io_uring`, `io_submit` and `splice`, and after one just before `execve`. Quotas, a thread's end and reused thread numbers were only read. Several writes of gigabytes at once were not tried.

**Why the rest is a limit** The kernel sends a write in pieces, and takes each answer as final. A piece under `RWF_SYNC` must be committed before the next comes, and a stalled source must not keep a lease until its mount is fenced.
