# A restore undid a revocation that had succeeded while a recovery awaited acceptance

**State** Fixed.

**Found by** An independent tester of backups and recoveries (a model).

**Seen** With the stores down, `credential revoke` exited with 0. After a restore the credential read files.

**Cause** The command waited for the stores only if the timeline listed a backup. A recovery empties that list, and a backup that has expired can be restored too.

**Fix** It always waits, since a forced recovery too gets revocations back only from the stores.

**Test** `TestRevocationWaitsForTheStoresThoughNoBackupIsListed` in `internal/lab/sim`. The reproducer says "right".

**Cost** In more clusters, `revoke` exits with an error while half of the stores are down. The credential is refused all the same.
