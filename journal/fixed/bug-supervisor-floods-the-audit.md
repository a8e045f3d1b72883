# A supervisor could push a deletion out of the audit

**State** Fixed.

**Found by** A reader of docs/security.md, which admitted it (a model).

**Seen** In the timeline's machine: 20,000 later deeds removed the line of a deletion.

**Cause** All supervisors' deeds shared one ring.

**Fix** From level 3 on, a deletion or a rollback that leaves the ring stays until it is 90 days old. A ring for each credential would still have let one hide its own deeds.

**Test** `TestAFloodOfDeletionsPushesOutNoRecentOne` in internal/meta/timeline.

**Cost** The audit's size on disk now depends on the rate of deletions. Whoever floods it could as well have kept the snapshots.
