# Repair skips the backup that a recovery keeps

**State** Open.

**Found by** An independent tester of the operator's tools (a model).

**Kind** Lost data in a backup, which is then restored without a word (O27, O29). In ced2b657 accepting a recovery expires that backup at once.

**Seen** A recovery was accepted, and said that the last backup stays usable. Before the next backup, all three stores got new disks, one at a time, with the cluster healthy in between. Then the metas were lost. The restored backup lacked every file that had been overwritten since. 3 of 3 runs. By reading, drains do the same.

**Cause** `keepOnlyBackup` empties the list as an era begins, so no shard names the backup's versions. They stay only because the stores delete nothing, and repair copies only what is named.

**Considered** Nothing was built. Keeping a backup in the list if every shard still retains it changes the result of the command that begins an era, needs each shard's word, and helps no recovery that goes back to before the backup. Refusing a restore if several stores' notes do not know the backup would also refuse a sound one that was made just before the loss, or before the cluster grew. A fix needs repair of versions that no shard names, or a restore that checks the stores' inventories.

**Test** The reproducer of this name is marked.
