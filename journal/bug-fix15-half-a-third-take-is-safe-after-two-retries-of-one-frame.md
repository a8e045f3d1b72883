# Part of a third take is safe if the other frame crashed in both takes before

**State** Open.

**Found by** An independent tester of [another fix](bug-crashed-tasks-hide-half-a-take.md) (a model), in 3 of 3 runs. ced2b657 calls it safe too.

**Cause** By reading, `withDoubts` counts a crashed frame among a snapshot's newer ones, so `mayEnd` passes over that base though the frame is still the snapshot's.

**Why that rule stays** On 660 random shots it made 2 of 425 spoilt ones safe, but without it a plainer half take is safe, and 6 more of 235 whole ones are refused.

**Leads** 5 of 143 whole shots with many crashes are mixed that ced2b657 passed. Another tester saw one spoilt shot with a directory for each frame pass, which ced2b657 refused. Nobody has reduced those.

**Test** The reproducer of this name is marked.
