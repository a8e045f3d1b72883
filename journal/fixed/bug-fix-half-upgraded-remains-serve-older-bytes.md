# In a half-upgraded cluster, remains gave older bytes with no error

**State** Fixed.

**Found by** An independent tester of the recovery's fixes (a model).

**Seen** A recovery ran while one crew still had ced2b657. That crew's shards served their older records as a part of [the remains](bug-recovery-deletes-what-is-left-of-snapshots.md).

**Cause** Only the new release knows that a shard's part of remains is lost.

**Fix** Level 2 is [no longer served](../two-levels-at-a-time.md). A leader raises the level to 3 before it recovers anything, and that shuts out a meta of ced2b657, whenever it starts.
At first a recovery waited for the upgrade of the metas that were up, which missed one that was started afterwards.

**Test** `TestEndsConnectIfTheirLevelsOverlap` in `internal/wire/transport`, and the fixture of ced2b657 in `TestAnUpgradeSurvivesAForcedRecovery`.
