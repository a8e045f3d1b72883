# A snapshot that an operator had deleted returned after a recovery, with files that nobody could read

**State** Fixed.

**Seen** In the simulation, in an attack on [the repeat of half-done rollbacks](bug-raft-half-done-rollback-is-served.md). A `before-recovery-ERA-N` was deleted, and
then a crew went back to before that. It returned as `before-recovery-ERA-remains-N`. Its frames gave `EIO`, `ESTALE` or `ENOENT`, and a store never caught up, since it looked for
a version that had been released. In unit tests, a shard that was given such a snapshot panicked if it had yet to trim it, and lost a file of a *newer* snapshot.

**Cause** A recovery kept whatever any shard had of such a snapshot, and could not tell a shard that had deleted it from one that had missed it. The shard's records
took each snapshot that was added for the newest, and for one that they had never had.

**Fix** The timeline and each shard remember which of these snapshots somebody has deleted. If any of them does, the recovery deletes it like any other. One can still
be added late, as when an earlier recovery had deleted it with its directory. So the table of snapshots keeps its order, and a snapshot that returns is no longer trimmed.

**Test** `TestARecoverysSnapshotThatWasDeletedOnPurposeStaysDeleted` in `internal/lab/sim/repeat_test.go`. `TestAnOlderSnapshotThatIsAddedLateHidesNoNewerOne` and
`TestASnapshotThatReturnsBeforeItIsTrimmedKeepsItsRecords` in `internal/meta/shard/records/trim_test.go`. All three failed first.

**Cost** Each group keeps a key for good for each such snapshot that is deleted, and a shard's standing lists them.

**Attack** A second reader broke it with two crews that went back one after the other. The first recovery deleted the snapshot without passing on why, so the second brought it back,
unreadable. Each era now begins with all groups knowing all such deletions. `TestARecoveryPassesOnThatARescueWasDeleted` in `internal/lab/sim/rescue_test.go` failed first, in either order.

By reading, not tested: a new shard learns of earlier deletions only at its first recovery, which matters only if all older crews go back at once. A dismissed sequence can be
a later rescue's only if two histories begin the same era, which takes a wrong clock (see [eras](../eras.md)).
