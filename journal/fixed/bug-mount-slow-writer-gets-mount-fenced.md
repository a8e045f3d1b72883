# One unprivileged writer stops all saves and snapshots on a healthy mount, and gets it fenced

**State** Fixed.

**Kind** Hang, and loss of other users' accepted writes and locks. Any local user can cause it.

**Promise** P5 fences only a client that cannot be reached, and a snapshot is "not delayed or refused". "A client that is paused or cut off for less than 30 s loses nothing" (docs/semantics.md).

**Needs** No fault. A program writes a multiple of 508 KiB at a time, in order, less than 1 s apart. That is unlikely by accident, and `dd bs=508k` on a slow pipe does it on purpose.

**Seen** Every time. Another user's save and a snapshot from that mount waited for 31 s and got EIO. The mount was fenced for ignoring a recall, and an accepted line of a log was lost. With 512 KiB all took 0.0 s.

**Cause** Each full piece renews the split write's patience (client/internal/writelog/split.go:70), up to 32 MiB, so for about 60 s. Meanwhile the log is not cut at all (log.go:150), not even for earlier writes of other files, or for a release. (Line numbers are those of 34e1abb.)

**Fix** The mount now [sees that each `write` has returned](../bug-mount-write-cut-in-half.md), so the run is no split write at all. A write that truly is under way holds back nothing: a cut takes its pieces out of the file's change, puts back what they had overwritten,
and moves them to the next stretch (`client/internal/writelog/carry.go`). Reads still see them, and whole objects are not staged twice. The longest such write does not count against the backlog of the others.
A caller that cannot be watched may keep a cut waiting for 3 s in all, and any caller may keep a wanted lease for 15 s. Only time in which the mount waits for the caller counts, so an outage cuts no write of up to 32 MiB.

**Test** `TestASlowWriterGetsNobodyFenced`, `TestASnapshotPassesAWriteThatIsUnderWayAndHoldsAllBeforeIt`, `TestAWriteLargerThanTheBacklogStopsNoOther`, and "a stalled write holds up nothing" in `TestMounts`. The original reproducer passes unchanged.

**Cost** Beside a slow writer that cannot be watched, each commit can still take 3 s. A cut in the middle of a write stages up to two of its objects again, and whatever it had overwritten in the same stretch.

**Attack** A second reader found [two new ways to a fence](bug-mount-long-write-gets-mount-fenced.md), both fixed: one long write to slow stores, and hundreds of stalled writers.
The original reproducer passes. A slow writer in another pid namespace was not tried on a real mount.
