# A whole backup is refused after an older one was tried

**State** Fixed.

**Found by** An independent tester of [the refusal of unrepaired backups](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) (a model), in 2 of 2 runs. It came with the count of holders.

**Seen** A whole backup is refused. With `--accept-missing-data` every file is whole.

**Cause** A store notes the holders from the map of its first join in a pending recovery, which can be older than the backup.

**Fix** [Repair now copies all that the stores hold](../repair-while-a-recovery-is-pending.md) while a recovery is pending, and the restore counts no stores.

**Test** The reproducer of this name, and `TestTheNewerBackupIsRestoredAfterStoresWereRetiredBetweenTwo` in `internal/lab/sim`.
