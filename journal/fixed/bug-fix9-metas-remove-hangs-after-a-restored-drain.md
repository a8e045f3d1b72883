# After the restore of a drain, `metas remove` and `metas drain` waited in silence

**State** Fixed.

**Found by** An independent tester of [another fix](bug-ops-restored-drain-blames-the-spare.md) (a model). It was in no release.

**Cause** No seat changes hands until a recovery is accepted. The commands met that refusal only if the roster did not have the drain already.

**Fix** They ask for the drain again, and so are refused at once, with the reason.

**Test** `TestADrainInARestoredBackupSaysWhatItAwaits` in `internal/lab/sim`. **Cost** One call.
