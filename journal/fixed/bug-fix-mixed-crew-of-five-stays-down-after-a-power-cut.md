# During a rolling upgrade, four of five metas did not come back from a power cut

**State** Fixed.

**Found by** An independent tester of the crews' fixes (a model).

**Seen** With two or three upgraded, there was no leader.

**Cause** [Our new rule](../one-voter-for-a-seat.md) took every answer of the release before for proven. Those were too few to suffice, and denied the exception for a power cut.

**Fix** Such an answer no longer denies it. It still vouches as it always did, until that meta is upgraded.

**Test** `TestAnswersOfTheReleaseBeforeDoNotStopAColdStart` in `internal/meta/replica`. The reproducer says "right".

**Cost** None.
