# A recovery that was forced beside a restored meta became a restore, and set the sound disks aside

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Seen** The operator restored one meta, was refused at the next, and forced a recovery as that refusal advises. Files that were saved after the backup were gone.

**Cause** The restored disk counted as an empty member of the forced era, but kept the restored roster, and committed that as the timeline's leader.

**Fix** A disk that awaits the rest of its restore counts for nobody else, and cannot be forced. The forced era leaves it out. An empty member takes the roster of the data that it gets.

**Test** `TestRunbookARecoveryIsForcedBesideARestoredMeta` in `internal/lab/sim`. The reproducer says "right".

**Cost** A meta that restarts beside one that was restored by mistake waits until that is empty.
