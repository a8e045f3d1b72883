# Beside a backup, deleting files or coding them filled the cluster

**State** Partly fixed.

**Known issue** Hang or false error: Beside a backup, coding or deleting files can use up the last room, within ten minutes of a write that found none.

**Found by** An independent tester of the operator's tools (a model).

**Seen** With 29 MB free, a third of 200 MB was deleted. Half a minute later every save gave ENOSPC.

**Cause** New stripes free nothing while a backup keeps what they replace. [An earlier fix](fixed/bug-upgrade-narrowing-fills-the-cluster.md) heeded that only for a change of width.

**Fix** While there is a backup, all coding but rescues leaves an eighth of each store. A cluster that is full already still codes, or with one backup after another it would never get its room back.

**Test** `TestCodingWhatABackupKeepsLeavesRoomForSaves`, which failed before.

**Cost** Between seven eighths and full, nothing is coded beside a backup.

**Its tester** saw the first script still fail in 1 of 9 runs, on busy cores. A write that has briefly found no room does the same, since the cluster then counts as full for ten minutes.
`TestOneRefusedWriteDoesNotLetCodingFillAClusterBesideABackup` in `internal/lab/sim` shows that, and is expected to fail.

**Tried** Taking the last eighth only while the present map has no group with room. That test then passed. But a full cluster that always has a backup stopped coding once it had a little room:
`TestAFullClusterGetsRoomBackThoughThereIsAlwaysABackup` failed in 2 of 15 runs, and in none of 15 without the change. So it was undone.
