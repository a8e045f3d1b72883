# Repair skips the backup that a recovery keeps

**State** Partly fixed.

**Found by** An independent tester of the operator's tools (a model). In ced2b657, accepting a recovery expires that backup at once.

**Seen** A recovery was accepted, and said that the last backup stays usable. Before the next one, all three stores got new disks, one at a time. The metas were then lost. The backup was restored without a word, and lacked every file that had been overwritten (O27, O29).

**Cause** `keepOnlyBackup` empties the list as an era begins, so no shard names the backup's versions. They stay only because the stores delete nothing, and repair copies only what is named.

**Fix** While a recovery is pending, a store notes which backups are repaired, and a new disk notes the list with which it began. A restore refuses a backup that is not repaired if three of its stores are silent or have such disks, unless it is given `--accept-missing-data`. `accept-recovery` and `status` say that the data is not repaired.

**What is left** The data is still lost. And the refusal only counts stores: it misses a loss if stores that were added between the backup and the recovery make up the number, or if a version had only two copies.

**Considered, and not built** Keeping the backup in the list if every shard still retains it. That helps no recovery which goes back to before the backup, and would bring back one that had expired in the lost history, unless the timeline also asked the stores. A whole fix needs repair of versions that no shard names.

**Cost** In a large cluster the three may have shared no group, and a whole backup then needs the flag.

**Test** `TestABackupThatLostItsStoresWithoutRepairIsRefused` in `internal/lab/sim`. The reproducer of this name is marked.
