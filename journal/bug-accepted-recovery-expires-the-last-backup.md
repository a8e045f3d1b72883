# Accepting a forced recovery left the cluster without any backup

**State** Fixed.

**Found by** A known limit, which an independent reviewer (a model) judged to have a fix.

**Seen** Until the next backup was made, the loss of one crew's disks would have lost all that it named.

**Cause** A shard that has gone back may have forgotten to keep a backup's data, so a recovery expires them all. They stay usable only while the stores delete nothing.

**Fix** `accept-recovery` refuses until a new backup is complete, if the stores know of an old one. `--expire-backups` overrides that.
To keep the old backup instead would need proof that no lost history has expired it, and that every shard still retains for it.
What was saved since the last backup cannot outlast every disk of its crew: no copy of those names exists.

**Test** `TestARecoveryIsNotAcceptableWhileThatExpiresTheLastBackup` in `internal/lab/sim`.

**Cost** One more step in the runbook, and scripts that accept need the flag or a backup first.
