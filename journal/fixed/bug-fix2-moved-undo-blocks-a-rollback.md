# After a pause of another crew, an undo snapshot blocked its parent's rollback

**State** Fixed.

**Found by** An independent tester of the fixes to snapshots (a model).

**Seen** A shot was rolled back to its sequence's snapshot while a neighbour's shard was silent for 2 s. The undo snapshot landed in the shot, so the sequence could not be rolled back to before that shot.

**Cause** [The fix for the point in time](bug-snapshot-is-not-one-point-in-time.md) narrowed the undo snapshot, so that the shot would not stay frozen for that shard.

**Fix** That shortcut is deleted. The rollback waits for such shards before it freezes anything. If one fails between the freeze and the undo snapshot, the shot stays frozen until it is back, or the rollback is aborted.

**Test** `TestARollbackWaitsUnfrozenForAShardOfItsUndoSnapshot` in `internal/lab/sim`, which fails without the fix.
