# After a forced recovery, half of a rollback was served as the live tree

**State** Fixed.

**Seen** In the simulation, for either of two crews that was forced back to before a rollback. One frame had the snapshot's contents, and another the later ones.

**Cause** A recovery resumed only a rollback that was still under way and had a whole undo snapshot. It merely listed the rest.

**Fix** A shard's trace of a rollback that has begun to switch now has the request. After the mend, and before anybody is served, the timeline looks at the
shards on which the target lies. If some have a part and not all have the whole, it makes a new rollback to the same snapshot, and `status` names its undo snapshot.
One that is whole, or wholly lost, is left alone, since a repeat also takes back later work.

Where the snapshot is lost too, or the repeat is refused or given up, no whole state is left to serve. The same goes for a clone of which a shard has lost its part. Before anybody is served, the recovery then
renames the target `NAME.half-done-ERA` in its own directory, and `status` says so (`internal/meta/timeline/torn_rename.go`). The old path gives ENOENT, also after the recovery is accepted, and nothing is deleted. For the root, each entry is renamed.
To close the target until the acceptance was the other way. That would have held up the snapshots of all its ancestors, and the operator could not have looked at it or mended it.

The shards once kept only the last 1,024 traces. They now keep all, and hand them over in pages. The recovery's list is no longer part of its record, which goes to every store, but has keys of its own,
is filled in batches, and is cut short in `status` (`internal/meta/timeline/torn_list.go`). To drop a trace once every shard has its end would not do, since a crew may go back to disks of any age. To fail safe when traces
are missing would mean renaming everything.

**Test** `TestARecoveryRepeatsAHalfDoneRollback` in `internal/lab/sim/half_rollback_test.go`, whose first form was expected to fail until this fix.
`TestARecoveryRepeatsNoRollbackThatIsWhole` covers the other side. The reproducer passes. `lost_rollback_test.go` beside it has a lost snapshot (of a shot, and of the root), a refused repeat and half of a clone, which all fail without the renaming, a loss just after the renaming, and a whole clone that must stay.
`many_restores_test.go` (`heavy`) has rollbacks before and after 2,100 clones, and 1,050 half-done clones. Both tests fail with the limit on traces.

**Cost** What was saved under the target after the rollback, on the crew that survived, moves from the live tree to the snapshot `before-recovery-ERA-N`. That also
happens if the shard that went back holds part of the target, but had nothing to change. The recovery compares the groups once more for each repeat. No store has
joined by then, so only the era's own gap keeps the numbers of its copies apart from those of a lost era (see [eras](../eras.md)). What is renamed must be renamed back by hand, and a whole target is renamed too if a shard
that holds part of it cannot show that it has its part. The renamings together take one more comparison. Every shard keeps about 200 bytes, and at most 4 KiB, for each rollback and clone for good, and a recovery reads them all. Later saves [now stay in the live tree](bug-recovery-takes-later-saves-out-of-the-tree.md). For those who reach the directory by its inode, see [that bug](bug-half-done-is-served-by-inode.md).

**Attack** A second reader broke it in four ways. All are fixed, and each has a test in `internal/lab/sim/repeat_test.go` that failed first.

- **The repeat could lose confirmed saves.** It moves later saves into its snapshot. If the old disks were a mistake, the right ones know nothing of that snapshot, so the
  next recovery deleted it. Such a snapshot is now marked, and no recovery deletes one that any shard still has. If a part is lost it is renamed
  `before-recovery-ERA-remains-N`, since it no longer shows the same. It may have names without files.
  (`TestOldDisksByMistakeCostNoSaveThatFollowedARollback`)
- If the timeline's crew started on old disks unforced, its own shards did not know that they had gone back. The rollback counted as whole, and
  `status` did not name it. The timeline's own position now counts too. (`TestARollbackIsRepeatedThoughNobodyForcedTheCrew`)
- The end of a recovery deleted all traces, so a second one knew of no earlier rollback. Those that have ended now stay. (`TestARollbackIsRepeatedByEachRecoveryThatTearsIt`)
- A repeat that another loss cut short was not made again. Each era now tries once. (`TestARepeatThatAnotherLossCutsShortIsMadeAgain`)

Three torn rollbacks at once under dying leaders (`TestSeveralRepeatsOutlastTheTimelinesLeaders`), a rollback with limited rights, and disks swapped again at 31 moments of a
recovery left nothing half done. The repeat stays where the lost shard had nothing to change: that held when the rollback ran, and need not hold for its older disks.

A third reader broke two of those fixes: [a deleted snapshot returned](bug-deleted-rescue-snapshot-returns.md), and the traces that now stay made a later recovery
[repeat a rollback that was whole](bug-recovery-repeats-a-whole-rollback.md). Both are fixed.

A fourth reader attacked the renaming, with three crews, each going back in turn. Nested targets, and a target that was itself moved, were renamed where they are. In each of 90 runs one crew, in half of them the timeline's,
went back once more during or just after the recovery, and nothing half done was left under its name. Two things broke, and are fixed: [a rollback by name](bug-torn-rollback-by-name-is-missed.md),
and [what was moved out of the target](bug-moved-out-of-a-torn-rollback.md). The whole target is renamed even if only a small part of it is half done, and a single file even if it has been replaced since. That loses nothing.
A fifth read the paging of traces, ran its tests, and found no fault in it. An old trace matters only if a crew goes back to before its end. A second such loss could [repeat a rollback that was whole](bug-second-loss-takes-a-whole-rollback-for-torn.md), which is fixed.
