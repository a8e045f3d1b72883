# Frames that are published by hard links mix nothing

**State** Fixed.

**Found by** An independent tester of [the check's new rule](../accounting-for-every-file.md) (a model).

**Seen** With no snapshot, half a second take by `rm` and `ln` was safe.

**Cause** A file with several names took no count.

**Fix** It takes one if it was written after the removed file.

**Test** `TestARemovedFileHandsOnItsCountFromLevelThree` in internal/meta/shard. The original reproducer passes.
