# One unprivileged writer stops all saves and snapshots on a healthy mount, and gets it fenced

**State** Open.

**Kind** Hang, and loss of other users' accepted writes and locks. Any local user can cause it.

**Promise** P5 fences only a client that cannot be reached, and a snapshot is "not delayed or refused". "A client that is paused or cut off for less than 30 s loses nothing" (docs/semantics.md).

**Needs** No fault. A program writes a multiple of 508 KiB at a time, in order, less than 1 s apart. That is unlikely by accident, and `dd bs=508k` on a slow pipe does it on purpose.

**Seen** Every time. Another user's save and a snapshot from that mount waited for 31 s and got EIO. The mount was fenced for ignoring a recall, and an accepted line of a log was lost. With 512 KiB all took 0.0 s.

**Cause** Each full piece renews the split write's patience (client/internal/writelog/split.go:70), up to 32 MiB, so for about 60 s. Meanwhile the log is not cut at all (log.go:150), not even for earlier writes of other files, or for a release. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. A split write should hold back only what was issued after it. Keep its pieces outside the stretch, visible to reads, and put them into the log as one write when it ends. Other calls are concurrent with it, so P2 allows that.
Its own file's lease is still held (client/lease.go:145), so it also needs a bound in time, well under 30 s, or the client must tell the shard that it is busy.
The trap is to use only such a bound, which cuts real writes (mount-write-cut-in-half). Not tried.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/mount-slow-writer-gets-mount-fenced/run`. It is expected to fail.

**Known issue** A program that slowly writes multiples of 508 KiB stops its mount's saves, and gets the mount fenced. Use another block size.
