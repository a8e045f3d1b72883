# A finished upgrade was undone by a restore

**State** Fixed.

**Found by** An independent tester of the operator's tools (a model).

**Kind** The level falls (U2).

**Seen** The metas were lost within a second of `upgrade finish`, and an older backup was restored. The cluster ran at level 2 again. 3 of 3 runs.

**Cause** The command waited for the shards, but not for the stores, which note the levels at their next report.

**Fix** It waits until so many stores have noted them that any restore hears from one, as `credential revoke` does. Otherwise it fails, and says to run it again.

**Test** `TestTheLevelsOutlastALossOfMetadata` in `internal/lab/e2e` also reads the notes as soon as the command returns.

**Cost** The command takes up to a second longer, and must reach most of the stores.

**Its tester** (a model) found that the command fails while two of the three oldest stores are dead, even if they have been replaced. A restore of an early backup asks only those, so the rule stays. The error now names them, and advises `stores remove`.
