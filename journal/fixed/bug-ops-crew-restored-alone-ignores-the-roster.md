# A crew that was restored alone served, but ignored every later roster

**State** Fixed.

**Found by** An independent tester of backups and recoveries (a model).

**Seen** Only the crew that had lost its disks was restored. The cluster was healthy, but `shards add` did not end, and backups then failed.

**Cause** A restored disk takes only rosters that name its backup, and the surviving timeline never made one.

**Fix** The recovery waits, as for [different backups](bug-ops-crews-restored-from-different-backups.md). A crew that an earlier release has already let into the timeline's era now takes the timeline's roster, and logs that its files may be older than the rest.
Supporting such a restore would lose less, but gives a tree of two moments, which a restore promises not to.

**Test** `TestRunbookARestoreWaitsUntilEveryCrewHasTheSameBackup` in `internal/lab/sim`, and `TestARestoredCrewTakesTheRosterOfATimelineWhoseEraItIsIn`. The reproducer says "right".

**Cost** Every crew must be restored, as the runbook has always said.
