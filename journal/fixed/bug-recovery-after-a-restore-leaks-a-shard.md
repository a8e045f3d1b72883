# A recovery after a restore left a later shard's data on the stores for good

**State** Fixed.

**Found by** An independent tester of backups (a model), by reading.

**Seen** In the simulation. A shard was added after the backup, and another recovery came before the restore was accepted.

**Cause** A store looked for such data only in the restore's own era.

**Fix** It does so at each start in a cluster that has ever been restored, once deleting is allowed.

**Test** `TestARecoveryAfterARestoreLeaksNothingOfALaterShard` in `internal/lab/sim`, which fails without the fix.

**Cost** One lookup for each of a store's groups.
