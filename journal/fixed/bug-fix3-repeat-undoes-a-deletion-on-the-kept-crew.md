# A repeated rollback undid a deletion that no disk had lost

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model). ced2b657 has it too.

**Seen** A frame was deleted after a rollback, and another crew lost that rollback. The frame was back in the shot.

**Cause** A repeat may change all shards if nothing has been saved since. A name that was gone never counted as a save.

**Fix** It counts if its directory is still in the tree, and both are on shards with the same whole part. The target is then set aside.

**Test** `TestARepeatUndoesNoDeletionOnTheCrewThatStays` in `internal/lab/sim`, which fails without the fix.
