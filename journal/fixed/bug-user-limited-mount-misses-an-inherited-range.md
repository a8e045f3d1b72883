# A limited mount misses a frame range that is set above its subtree

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** The show had a range, and for a mount that was limited to a part of it the range was unknown.

**Cause** Directories on the way to a subtree were shown without any extended attribute.

**Fix** They show the range and the ignored patterns, live and in snapshots. Like quotas, those apply to the subtree.

**Test** `TestALimitedMountGivesNoKinderVerdict` in internal/lab/e2e.

**Cost** A limited client can read those two attributes of its subtrees' ancestors.
