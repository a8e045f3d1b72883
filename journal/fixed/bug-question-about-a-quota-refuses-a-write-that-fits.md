# A write that fitted its quota could get EDQUOT

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading [the fix for late answers to questions](bug-late-answer-about-a-quota-brings-back-room.md), and then every time in three tests. A truncation that would have filled a quota exactly was refused, against S43. Each order needs a second thread.

**Cause** After its question, a write was judged by the session's figure for the room. That figure errs on the low side, and the doubt that went with it was incomplete.
Any other answer dropped the doubt, and an overtaken one kept the low figure. A commit that the shard had applied, and not yet answered, was counted twice. A truncation that was committed after the answer had been made was not counted at all.
In the other direction, a truncation in flight was counted twice, so that one mount could overshoot.

**Fix** Only the answer to a write's own question refuses it, and only if the write is too large whichever of the session's commits that answer includes. Otherwise the write waits for those commits and asks again.
The session's figure leaves out the room that truncations in the queue will make.

**Test** In `client/late_room_test.go`: `TestALateLeaseAfterAQuestionRefusesNoWriteThatFitsAQuota`, `TestACommitInFlightBesideAQuestionIsNotCountedTwiceInAQuota`, `TestALateAnswerToAQuestionHidesNoRoomThatWasMadeInAQuota`
and `TestATruncationInFlightMakesItsRoomInAQuotaOnlyOnce`. All fail without the fix.
`TestAFileThatIsShortenedDuringAQuestionMayStillFillItsQuota` failed with a first form of the fix, which forgot what size the answer was for.

**Cost** One more question after such a race, and again for as long as other threads' commits under the same quota leave the answer in doubt.

**Attack** A second reader saw three of the tests fail without the fix, did not run the others so, and found no fault by reading.
Once the session's commits under the quota have settled, its figure and the answer's bound are the same, so the write is then either accepted or refused.
