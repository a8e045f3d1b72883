# A late answer to a question about a quota brought back room

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading [the fix for late answers to commits and leases](bug-lanes-overshoot-a-quota.md), and then every time in a test. One mount put 4 MiB into a quota of 3, against S43. It needs two threads, and no second lane.

**Cause** A client asks for the room before it refuses a write. What another thread committed meanwhile was neither in the answer nor any longer in the log.

**Fix** The client takes that growth off the answer. The answer may include it after all, so a write that would fit but for that asks again. That ends, since each further question needs more growth under the same quota.
Keeping the lesser of the known room and the answer would refuse writes for room that another client has freed.

**Test** `TestALateAnswerToAQuestionBringsBackNoRoomInAQuota` in `client` failed before the fix. `TestACommitBesideAQuestionIsNotCountedTwiceInAQuota` fails without the second question.

**Cost** One more question after such a race.

**Attack** A second reader found that the second question could be lost, which [refused a write that fitted](bug-question-about-a-quota-refuses-a-write-that-fits.md). A third reproduced that, and two more orders with the same result.
A truncation in flight also made its room twice, so that one mount could still overshoot. All four have tests in `client/late_room_test.go`, which failed first, and are fixed. The two tests above pass unchanged.
