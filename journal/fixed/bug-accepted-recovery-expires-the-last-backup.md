# Accepting a forced recovery left the cluster without any backup

**State** Fixed.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** Until the next backup was made, the loss of one crew's disks would have lost all that it named.

**Cause** A shard that has gone back may have forgotten to keep a backup's data, so a recovery expires them all. They stay usable only while the stores delete nothing.

**Fix** If the stores know of a backup and the new era has none, the acceptance is recorded, and takes effect when the next backup is complete. `status` says so. `--expire-backups` does not wait.
Our first fix refused to accept, which broke every script that follows the runbook. To hold only the old backup's data is not possible: a shard that went back to before it does not know what it names.
What was saved since the last backup cannot outlast every disk of its crew: no copy of those names exists.

**Test** `TestAnAcceptedRecoveryKeepsTheLastBackupUntilThereIsAnother` in `internal/lab/sim`.

**Cost** No space is freed until that backup, which with the timer takes up to six hours. It needs level 3.
