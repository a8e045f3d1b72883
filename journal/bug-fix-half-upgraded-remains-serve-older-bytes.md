# In a half-upgraded cluster, remains gave older bytes with no error

**State** Partly fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A recovery ran while one crew still had ced2b657. That crew's shards served their older records as a part of [the remains](bug-recovery-deletes-what-is-left-of-snapshots.md).

**Cause** Only the new release knows that a shard's part of remains is lost.

**Fix** Below level 3, a recovery that would keep remains waits until every meta that is up and has a seat runs this release, and `status` names one that does not. A meta of ced2b657 that is started afterwards, before the upgrade is finished, still has the bug.

**Test** `TestRemainsWaitForEveryMetaThatWouldNotKnowThem` in `internal/meta/timeline`.

**Cost** That wait.

**What is left** Waiting for absent metas too would keep a recovery waiting for the very nodes that were lost. Only the level shuts an old meta out, and raising it unasked would stop old stores.
`TestRemainsAreNotLeftToAnAbsentMetaThatMayNotKnowThem` is expected to fail. It shows the gap in the guard, and does not run the old program.
