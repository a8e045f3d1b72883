# A shard forgets old frames after many removals

**State** Open.

**Known issue** Wrong answer, by plain use: Without a take or a snapshot of the old frames, half a second take is called complete after 262,144 removals on its shard.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

**Cause** `putVacancy` drops the oldest record, and leaves no trace.

**A way to fix it** Fold its time into one number for its directory.

**Test** None yet.
