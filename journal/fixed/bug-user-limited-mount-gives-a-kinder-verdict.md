# A limited mount calls a shot safe whose past it cannot see

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** A shot was moved into a vendor's subtree and lost a pass. The vendor's mount called it safe.

**Cause** The shard left out, in silence, the snapshots that have the shot outside the subtree.

**Fix** The check is told their sequences and nothing else, and calls the directory unchecked. Showing them would break T2.

**Test** `TestALimitedMountGivesNoKinderVerdict` in internal/lab/e2e, and `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames.

**Cost** Such a shot needs `--trust` on that mount until those snapshots have gone.
