# After a refusal of a term, a walk could use an older answer

**State** Fixed.

**Found by** Reading, by an independent tester (a model). About 600,000 checked reads on real mounts did not show it; only a unit test has.

**Cause** A walk may go on using the cache at the shard that has just answered it, since an answer carries all recalls. A refusal of a term carries none.
It empties that shard's part of the cache, which mostly hides this. But an earlier answer that arrives after it fills the cache again, with leases that may have been recalled.
The walk's next step could then show an older state than the one before it.

**Fix** After an answer without leases, the next step needs a later answer before it uses the cache.

**Test** `TestAWalkDoesNotUseAnAnswerThatARefusalHasOvertaken` in `client/internal/tree`. **Cost** One renewal, in that race only.
