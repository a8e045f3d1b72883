# The same old disks, started twice, served half a rollback

**State** Fixed.

**Found by** The random test of [another fix](bug-fix-repeat-covers-later-saves-with-old-copies.md), in 68 of 150 seeds.

**Seen** A recovery set a shot aside. The crew that has its name went back to the same old disks again, and the next recovery served the half under its own name.

**Cause** The shards dropped a restore's trace once it had been set aside, though the renaming can be lost.

**Fix** From level 3 on they [shelve it](../bug-fix2-right-disks-leave-shots-half-done.md).

**Test** `TestATornRollbackIsServedWithEveryNameAndEveryKeptSave` and `TestHalfARollbackIsNotServedThoughItsRecoveryWasAccepted` in `internal/lab/sim`.
