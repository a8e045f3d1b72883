# On a render node, `--when-complete` leaves an unsafe snapshot under its name

**State** Fixed.

**Found by** An independent tester of the check (a model).

**Seen** A frame changed between the last look and the snapshot. The command failed, and the snapshot kept the name.

**Cause** It relied on deleting the snapshot, which a render node may not.

**Fix** From level 3 the snapshot is taken as `unchecked-TIME`, and declares the name that it is destined for. Any client may confirm that name, and no other. A right to withdraw one's own snapshot would have broken T1. Naming a hidden snapshot would leave nothing behind, but tasks share those, and a recovery may drop them.

**Test** `TestARenderNodeRenamesOnlyAProvisionalSnapshotAndOnlyAsItWasDestined` in internal/lab/hostile, `TestALimitedMountGivesNoKinderVerdict` in internal/lab/e2e, which sees both names in the audit but does not force the race, and `TestAConfirmedNameOutlastsATimelineThatHasMissedIt` in internal/meta/timeline/mend.

**Cost** One more command of the timeline, and line of the audit. Failed ones stay under their provisional names until a supervisor deletes them.
