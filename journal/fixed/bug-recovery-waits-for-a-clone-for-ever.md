# A recovery waited for ever for a clone that was under way

**State** Fixed.

**Found by** A seed of `TestBackups`. ced2b657 does not make the call, so no release has it.

**Seen** A backup's cut fell into the clone of a directory. After the restore, the recovery was never over, and the cluster served nobody.

**Cause** At level 3 such a clone asks its target's shard for the name's `Vacancy`. A shard that is mending refused that call, and the recovery waited for the clone.

**Fix** `servedWhileMending` admits it, like the other reads that are made in no session.

**Test** `TestRestoreFinishesTheCloneThatWasUnderWayAtTheCut` in `internal/lab/sim`.

**Cost** None.
