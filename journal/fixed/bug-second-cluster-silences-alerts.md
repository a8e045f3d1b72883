# A healthy second cluster silenced three alerts

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** Beside a mirror, `RealmfsNoLeader`, `RealmfsBackupIsOld` and `RealmfsSpaceIsLow` did not fire. `RealmfsRepairIsSlow` took an hour, and not half of one.

**Cause** The rules took the maximum or the sum over all that was scraped.

**Fix** They group by the label `cluster`, which the shipped configuration takes from the name of each file of targets.

**Test** `TestTheAlertsFireWhenTheyShould`.
