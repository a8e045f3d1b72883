# After a recovery, an owner could roll back others' work that had been moved in

**State** Fixed.

**Found by** A known weakness, by reading (a model).

**Seen** In the simulation. Root's directory was moved into the artist's, and the timeline's crew lost that move. Her rollback then removed root's frame (T20).

**Cause** The mend records only a change of parent. It cannot see where a directory was made, nor a move out and back.

**Fix** From level 3 on, the timeline notes each era before which a shard may have had events that it lacks. For an older snapshot, every subdirectory counts as moved in. Marking only the directories that the timeline had lost would have missed the second case.

**Test** `lost_moves_test.go` in `internal/lab/sim`. Both tests fail without the fix.

**Cost** After such a recovery, an owner's rollback to an earlier snapshot does only what she could do by hand in the subdirectories. Root can do the rest.

**Its tester** (a model) tried four such rollbacks, and found nothing.
