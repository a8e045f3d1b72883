# A late answer let one mount overshoot a quota

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading, and then every time in the simulation. One thread filled a quota, while the answer to another's rename across shards, or to its request for a lease, was on its way. The next write was accepted.

**Cause** Those answers tell of a quota's use, and the client adds what is in its log. What had been committed since the answer was made was in neither. Up to 64 MiB could be added on that report.

**Fix** An answer that a commit's answer has overtaken can only lessen the known room. Too little room costs a question, and no refusal.
The answer to that question is believed as before, or a busy mount might never learn of freed room. By reading, it can still miss a commit that begins and ends meanwhile, or count one twice.

**Test** `TestALateAnswerGivesBackNoRoomInAQuota` and `TestALateLeaseGivesBackNoRoomInAQuota` in `client`, which fail without the fix.

**Cost** A busy mount may ask the shards once more after room has been freed.

**Attack** None yet.
