# A sequence stays mixed after a whole take

**State** Open.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** With no snapshot, a take, its last frames again and then a whole take were mixed. So was a whole take that removed some frames first and overwrote the rest.

**Cause** Counts that are unequal stay so, and rewrites were judged apart from removals.

**Fix** None yet. The same cause makes half a take safe if it evens out the counts: frames 1-2, 1-4, 3-4.
We had each file note when its predecessor was written. The latest writes were a whole take if every predecessor was older than every present frame, and half a take if they had been written twice since the oldest frame. That was undone, since it [refused first takes, and copies did not carry it](bug-fix-order-of-predecessors-misjudges-takes.md).
Not every case can be told: frames 1-4, 3-4, 1-4, 1-2 are also three whole takes, the later two in the order 3, 4, 1, 2.

**Test** internal/lab/e2e/reproducers/testdata/user-whole-second-take-stays-mixed/run, which is marked.
