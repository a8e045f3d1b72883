# After a restore, `status` waited for a drain that waited for the operator

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model). It was in no release.

**Cause** No seat changes hands until a recovery is accepted. `status` counted a meta's drain against health, and the runbook waits for health before it accepts.

**Fix** Such a drain counts only after the acceptance.

**Test** The scene "drain in a restored backup" of `TestHealthNeedsEveryCondition`. **Cost** None.
