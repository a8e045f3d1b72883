# A crew that misses the end of a recovery has the next one repeat a rollback again

**State** Partly fixed.

**Kind** Lost data.

**Breaks** O21, B14.

**Seen** In the simulation, with three crews. One goes back to old disks, and the recovery repeats a rollback. That crew then fails in the moment before it hears that the recovery is over. A file is saved in the shot on another crew.
The failed crew is forced to recover again, on its latest disks. The rollback is repeated once more, and the file is gone from the live shot. By the code it is then only in the snapshot `before-recovery-ERA-N`.

**Cause** Only the event that ends a recovery clears a shard's `Intact`, and drops the traces of torn rollbacks. A shard that is lost again ignores that event (`recovered` in internal/shard/recovery.go). So the next recovery judges it by the first loss, in two ways.
The repeat began after `Intact`, so it looked torn. And if the old disks were from the middle of the original rollback, the shard still has that trace, which the others have dropped.

**Fix** For the first, a shard that is not lost when it hears a repeat's end takes its part for whole, whatever `Intact` says (`hasWholePart`).
The second is open, and no fix has been built. The lost shard cannot simply drop the traces: it may have skipped the renaming of what is half done, and only they would bring that about again.
We would try having the timeline pass over a rollback whose repeat is whole on every shard.

**Test** `TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARepeat` in `internal/lab/sim/unheard_end_test.go` fails without the fix.
`TestACrewThatMissedARecoverysEndDoesNotBringBackTheTornRollback` beside it shows what is left, and is expected to fail.

**Cost** None.

**Known issue** If a crew goes back to disks from the middle of a rollback, fails just as that recovery ends, and is forced to recover again, the rollback is repeated a second time. What was saved there in between is then only in the snapshot `before-recovery-ERA-N`, which `status` names.

**Attack**
