# Crews that were restored from different backups served a mixed tree, and called it healthy

**State** Fixed.

**Found by** An independent tester of backups and recoveries (a model).

**Seen** One crew's machines had only the backup before the newest. Half of the frames were of an older take, while `status` was healthy and `fsck` clean.

**Cause** Backups were compared only within a crew. Overwritten files need no mending, so the recovery noticed nothing.

**Fix** A recovery begins no era until a majority of every crew is of the timeline's history (`timeline/histories.go`), and `status` names the crew and both backups. Two restores of one backup are [two histories](bug-operator-second-restore-deletes-a-later-crew.md) as well.

**Test** `TestRunbookARestoreWaitsUntilEveryCrewHasTheSameBackup` in `internal/lab/sim`, with seven mistakes. The reproducer says "right".

**Cost** The timeline's leader must reach a majority of every crew directly before an era begins.
