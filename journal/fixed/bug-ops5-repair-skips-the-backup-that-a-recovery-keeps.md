# Repair skips the backup that a recovery keeps

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model). In ced2b657, accepting a recovery expires that backup at once.

**Seen** A recovery was accepted, and said that the last backup stays usable. Before the next one, all three stores got new disks, one at a time. The metas were then lost. The backup was restored without a word, and lacked every file that had been overwritten (O27, O29).

**Cause** `keepOnlyBackup` empties the list as an era begins, so no shard names the backup's versions. They stay only because the stores delete nothing, and repair copies only what is named.

**The first fix** While a recovery is pending, a store notes which backups are repaired, and a new disk notes the list with which it began. A restore refuses a backup that is not repaired if three of the stores that had duties as the recovery began are silent or have such disks, unless it is given `--accept-missing-data`. `accept-recovery` and `status` say that the data is not repaired.

The data was still lost. And the refusal only counted stores: it missed a loss if a version had only two copies, or if the recovery went back to a map without the stores that are gone.

**What failed** Counting against the manifest's stores. A tester of the fix (a model) found that drained stores then had a whole backup refused, and that stores which were added after the backup did not count. The stores then noted who had duties.

**Considered, and not built** Keeping the backup in the list if every shard still retains it. That helps no recovery which goes back to before the backup, and would bring back one that had expired in the lost history, unless the timeline also asked the stores. A whole fix needs repair of versions that no shard names.

**Fix** [Repair now copies all that the stores hold](../repair-while-a-recovery-is-pending.md) while a recovery is pending, and the restore counts no stores.

**Test** `TestABackupThatARecoveryKeepsOutlastsItsStores` in `internal/lab/sim` has copies and coded pieces, each with new disks, drains and deaths. The reproducer of this name has real processes.
