# An older pin kept a new one waiting for a shard that had left

**State** Fixed.

**Found by** An independent tester of the fixes to snapshots (a model).

**Seen** No pinned task of a directory started while a crew that held nothing of it was down, if its newest pin was from before the leaving.

**Cause** The timeline asked all shards of that pin whether the tree had changed.

**Fix** It leaves out those that have left. None can leave without a change to a directory of one that stays.

**Test** `TestAnOlderPinKeepsNoNewOneWaitingForAShardThatHasLeft` in `internal/lab/sim`, which fails without the fix.
