# An expired backup was restored without a word

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Kind** A restore that should be refused succeeds, and lacks files (O29). ced2b657 does the same.

**Seen** With two crews, the timeline's was lost within a second of an expiry. The other had the stores free the backup's data. 4 of 4 runs.

**Cause** A shard releases the data once it has the timeline's event. A store notes the expiry only from its next report, and a restore believes the notes.

**Fix** A store drops nothing before it has heard as much from the timeline. Notices of releases carry the position of the last change to the list of backups, which stores of ced2b657 wait for too. After a verdict that releases something, a store waits for the shard's position. So the backup is either refused or whole.

**The same lag** If the metas were lost just after `backup create`, no store knew of the backup, and `accept-recovery` expired it without waiting for another. Now `create` waits until most stores have noted it, as a rule for under a second.
At first it succeeded all the same after 10 s, which left the gap open for a backup that no store had noted. [Now it fails](../repair-while-a-recovery-is-pending.md), and leaves the earlier backups as they were.
The tests are `TestARecoveryKnowsOfABackupThatHasJustBeenMade` and `TestABackupFailsUntilMostStoresHaveNotedIt`.

**Test** `TestStoresKeepABackupsDataUntilTheyHaveNotedItsExpiry` in `internal/lab/sim`. It covers the notices, and not the verdicts.

**Cost** A verdict that releases something can cost one more report. While the timeline is down, a store that has missed its last event may free no space.
