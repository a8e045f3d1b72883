# Metas that started on old disks made the stores delete confirmed data within seconds

**State** A limit.

**Known issue** Lost data, by several faults: If a whole crew starts on disks that are seconds old, and stores and mounts crashed too, the last saves are missing unnoticed.

**Seen** On real processes. After a restart of everything with old disks in all metas, the cluster was healthy and the stores dropped 60 MiB.
With the current disks back, 20 of a snapshot's 20 frames were unreadable.

**Cause** A store knew how far the timeline had got only in memory, and nothing of how far the shards had. So it believed shards that had never
heard of the newer versions.

**Fix** Each leader of a group begins a *reign* under a random number, and the group keeps the index at which each reign ended. A point (era, reign,
index) so names one command of one history; a term and an index alone are soon used again. A store keeps the latest point of every group in
`STORE.seen`. It shows the timeline's when it joins and reports. It acts on no notice or verdict from a shard's new leader until that shard and the
timeline have both vouched for its points. A group that lacks one begins a recovery, in which stores delete nothing. A point is given up only for a
later one of the same history, or for a new era.

**Test** `TestStoresDeleteNothingForMetasOnOldDisks` in `internal/lab/sim/old_disks_test.go` fails without the fix, with and without a restart of the
stores. The reproducer passes.

**Cost** Wire version 4. One more command when a leader takes over, and a record of about 20 bytes that is never removed. A busy store syncs a small file
once a second. After a shard changes its leader, its notices wait until the timeline answers too.

**Before the trash** If all metas of a crew start on disks that are only a few seconds old, and the stores and mounts crashed at that moment too, nobody notices. The
stores then delete what was saved in those seconds. To avoid it, start only a majority of the crew on old disks, and force the recovery.

`TestStoresDeleteNothingForDisksThatAreAMomentOld` in `internal/lab/sim/unwitnessed_test.go` showed that. No rule for metas or stores that
start can fix it. A save is confirmed once its crew has the commit. If the crew then goes back, every disk is as it would be had the client died just before it committed,
and then the stores must delete. Only a write outside the crew *before each confirmation* tells the two apart. That is one more replica, which can be put back
as well, and every change would need it to be up. It was not built. Syncing `STORE.seen` more often would only narrow the gap.

**Attack** A second reader looked for recoveries that begin without a loss. One was found, and is fixed: a store that had lost its stamps kept `STORE.seen`,
`STORE.era` and `STORE.restores`, and would have halted any other cluster that it joined. It now removes them as it sets its data aside
(`TestAStoreWithoutAnyStampIsNoWitness` in `internal/store/lastcopy_test.go`, which failed first). None began when metas were paused in turn under restarting stores
(`TestChangesOfLeaderBeginNoRecovery`), nor in seeds of `TestGrowth`, which add shards and remove metas. Stores whose disks were too full to
save `STORE.seen` still had the older points, which were enough.

**Verdict** Another reader finds the argument above sound, and no safe fix left. Only the crew and the client ever knew of the confirmation, and both have forgotten it, so no design can notice the loss without a further durable witness of every commit.
One more idea was weighed: after each start of a whole crew, stores keep all that is staged and not committed until an operator lets it go. The saves would still be missing without a word, and only their bytes would be kept.
Every ordinary power cut would then hold space until somebody acts, and that somebody could not tell the two cases apart either.

A further reader looked again once points had [digests](../fixed/bug-raft-old-disks-write-lands-in-other-file.md). They do not help here: a digest tells two histories apart for a witness who has a point, and here no disk has one.
Every disk that survives is the same, byte for byte, in a run that must keep the data and in one that must delete it. So no fix is left but a further witness before each confirmation.

**The limit** The loss cannot be noticed, but the stores need not make it final. They now keep such data in [a trash](../trash.md), which needs no operator and gives way to new data.
The test above has lost its mark, and also demands that the data counts again once the right disks are back. While the crew runs on the old disks, those saves are missing without a word.
