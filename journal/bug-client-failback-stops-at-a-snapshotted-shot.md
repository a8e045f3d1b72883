# The documented failback never succeeds if a shot with snapshots of its own was renamed meanwhile

**State** Open.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** other broken promise. It is logged, and nothing is lost.

**Promise** M4 and M1, docs/mirror.md, "Failing back".

**Needs** plain use. Supervisors snapshot shots at the first site, as in the brief. During a failover one is renamed at the second. By reading, a removal does it too, as does anybody's snapshot of a subdirectory at a mirror's destination.

**Seen** 2 of 2, with three tries each, and once by hand. The old directory is emptied and cannot be removed ("directory not empty"), so no copy is taken. The control has no such snapshot.

**Cause** with changes at the destination, internal/snapshot/send/changes.go compares the trees whole, which makes a rename into a copy and a removal. `remove` (internal/snapshot/copier/entry.go) cannot remove a directory that has snapshots (S28).

**Proposed fix** (not tried): apply the source's renames first, so that snapshots follow their shot. Move a removed directory that has snapshots aside, and say so.

**Test** `TestReproducers/client-failback-stops-at-a-snapshotted-shot`, which is expected to fail.
