# A forced recovery on the latest disks repeats a whole rollback, and takes later saves out of the shot

**State** Open.

**Kind** Lost data.

**Breaks** O21, B14.

**Seen** `realmfs torture --metas 6 --rounds crew-outage,forced-recovery,one-crew` (seed 940020, at 8b6b0cc) had a rollback repeated, though every kept disk was current and the rollback was whole. Nothing had been saved there since.
In the simulation, a file that is saved meanwhile is gone from the live shot afterwards. By the code it is then only in the snapshot `before-recovery-ERA-N`. 719a76f does the same.

**Cause** A crew that fails at the end of a rollback has made all its edits, but has not heard the event that ends it. The other crews have, and take saves again for as long as the outage lasts.
`hasAllOf` (internal/timeline/repeat.go) counts a shard's part as whole only if its trace has `Ended`. So the recovery takes the rollback for torn.

**Fix** None yet. Proposed: let a shard's trace count the edits that it has applied, and the ending event say how many each shard was sent. A shard that has them all is whole, with or without the event.

**Test** `TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARollback` in `internal/lab/sim/unheard_end_test.go`. It is expected to fail.

**Known issue** If one of several crews fails just as a rollback ends, and is then forced to recover, that shot is rolled back again even on the latest disks. `status` names it; copy the later saves from its snapshot `before-recovery-...`.

**Attack**
