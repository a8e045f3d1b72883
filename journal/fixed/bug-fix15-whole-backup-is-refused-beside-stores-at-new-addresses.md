# A whole backup is refused if stores have moved during a recovery

**State** Fixed.

**Found by** An independent tester of [the refusal of unrepaired backups](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md) (a model), in 2 of 2 runs. It came with the count of holders.

**Seen** A whole backup is refused. With `--accept-missing-data` every file is whole.

**Cause** The holders are noted once, by their addresses.

**Fix** [Repair now copies all that the stores hold](../repair-while-a-recovery-is-pending.md) while a recovery is pending, and the restore counts no stores.

**Test** The reproducer of this name.
