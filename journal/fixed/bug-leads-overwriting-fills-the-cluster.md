# Rewriting one small file gives ENOSPC on a cluster that is 6% full

**State** Fixed.

**Promise** docs/operations.md says to plan disks for "four times the data"; here they have 48 times. Servers that are behind should make calls wait, not fail (docs/semantics.md).

**Needs** No fault. Clients overwrite faster than garbage is freed, and the free space is less than a few seconds of that. So it takes a small cluster, or a large one that is nearly full.

**Seen** Real processes. One file of 32 MiB was rewritten on stores of 512 MiB, with no snapshot. About the 13th rewrite got ENOSPC, and 3 s later there was room again.
Several long xfstests (074, 192, 344, 551) fail in this way on a cluster of 1.2 GB.

**Cause** A replaced version is released only after `releaseGrace` (internal/meta/shard/notices.go:19), and then awaits compaction. The stores count it as used and say that they are full, and the client refuses at once (client/write.go:120). (Line numbers are those of 34e1abb.)

**Fix** A `write` that the stores refuse now waits while room is on its way back ([the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md)). A store counts versions that were staged lately, what the shards
are about to release (queued releases, deleted snapshots, truncations, removed files that nobody has open), and garbage that it can compact. After a refusal it compacts as if it were full, and keeps no spare segments.
The wait has an end: ENOSPC comes when nothing more is due, or when what comes back has not been enough for 90 s.

**Test** `TestRewritingAFileWaitsForWhatItReplaces`, `TestAWriteWaitsForTheRoomThatWasJustMade` and `TestARemovedFileThatIsOpenIsNoRoomToWaitFor` in `client/room_test.go`. They failed without the fix. The original reproducer passes.

**Cost** A store that has refused a write asks every shard, at most ten times a second.

**Attack** A second reader attacked it with [the fix of a full cluster](bug-mount-full-cluster-loses-accepted-writes.md), and reran the original reproducer, which passes.
