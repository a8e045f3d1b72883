# A forced recovery on the latest disks repeats a whole rollback, and takes later saves out of the shot

**State** Fixed.

**Kind** Lost data.

**Breaks** O21, B14.

**Seen** `realmfs torture --metas 6 --rounds crew-outage,forced-recovery,one-crew` (seed 940020, at 8b6b0cc) had a rollback repeated, though every kept disk was current and the rollback was whole. Nothing had been saved there since.
In the simulation, a file that is saved meanwhile is gone from the live shot afterwards. By the code it is then only in the snapshot `before-recovery-ERA-N`. 719a76f does the same.

**Cause** A crew that fails at the end of a rollback has made all its edits, but has not heard the event that ends it. The other crews have, and take saves again for as long as the outage lasts.
`hasAllOf` (internal/meta/timeline/torn_repeat.go) counted a shard's part as whole only if the shard had heard that event before its loss. So the recovery took the rollback for torn.

**Fix** The ending event says how many edits each shard was sent. A shard hears it at the latest before the new era begins, and marks its trace `whole` if it has applied just so many (`hasWholePart` in internal/meta/shard/recovery.go).
A rollback has no edits for what is right already, so the shard must also not have gone back to before the undo snapshot. For a clone it must have had some edits. A restore that a recovery gives up carries no counts, and is never whole.
A shard that cannot hear the end, because its disks are older than the timeline's oldest event, is judged as before.

**Test** `TestARecoveryOnTheLatestDisksKeepsSavesThatFollowedARollback` in `internal/lab/sim/unheard_end_test.go`, which fails without the fix.
The two tests beside it show that a torn rollback is still repeated: one fails without the comparison of the counts, and the other without the look at the undo snapshot.

**Cost** A few bytes for each shard in the last event of a restore. The messages gain optional fields, and older traces are read and judged as before.

**Attack** A second reader found no way to have a torn rollback or clone taken for whole, but found [another way to the same harm](bug-recovery-end-unheard-repeats-a-rollback.md), when the end of a recovery goes unheard.
Only read: a new leader works out the same lists, so its counts are the same; a copy of a large file is not counted until its last object; `whole` is in the same state as the edits, so old disks cannot bring back one without the other; a shard without edits; directories that have left the tree.
Run once each in the simulation, with tests that were not kept: 70 cases of a crew that stops hearing and recovers on its latest disks. They were rollbacks of a tree, of a directory by name, of a removed one and of a file, and clones of two trees and a file, on either of two crews (one is the timeline's), at five points. None was repeated or set aside, and no save was lost.
In 8 more, disks were copied in the middle of a rollback or a clone, the timeline's leader was killed then, and the crew went back to those disks twice. No half was served under the target's name.
The fix's first test fails when `hasAllOf` ignores `whole`. Not run: a half copied large file, and real processes.
