# A better disk that had once met the recovered crew was discarded again when it was put back

**State** Fixed.

**Found by** An independent tester of backups and recoveries (a model).

**Seen** The missing machine booted after a forced recovery, and set its data aside. Put back as the runbook says, that was set aside again, and the second recovery lacked the confirmed file too.

**Cause** A disk that an era had left out got `DAMAGED`, the mark of rot, which stays for ever.

**Fix** It gets a mark of its own, which is removed as the directory is moved. A disk that is put back polls before it takes part, so it is simply judged again. The two texts that earlier releases wrote into `DAMAGED` for this are recognised, and that mark is dropped.
The log no longer advises removing such a directory before the recovery is accepted.

**Test** `TestRunbookABetterDiskThatHasMetTheRecoveredCrewIsPutIn` and `TestRunbookLostDisksThatHaveMetTheRestoredClusterAreStillGood` in `internal/lab/sim`, and `TestOnlyRotCondemnsADiskForGood`. The reproducer says "right".

**Cost** None.
