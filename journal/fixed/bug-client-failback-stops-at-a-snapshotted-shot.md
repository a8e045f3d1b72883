# The documented failback never succeeded if a shot with snapshots of its own was renamed meanwhile

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.


**Kind** other broken promise. It is logged, and nothing is lost.

**Promise** M4 and M1, docs/mirror.md, "Failing back".

**Needs** plain use. Supervisors snapshot shots at the first site, as in the brief. During a failover one is renamed at the second. By reading, a removal does it too, as does anybody's snapshot of a subdirectory at a mirror's destination.

**Seen** 2 of 2, with three tries each, and once by hand. The old directory is emptied and cannot be removed ("directory not empty"), so no copy is taken. The control has no such snapshot.

**Cause** with changes at the destination, internal/snapshot/send/changes.go compares the trees whole, which makes a rename into a copy and a removal. `remove` (internal/snapshot/copier/entry.go) cannot remove a directory that has snapshots (S28).

**Fix** A send renames the directories that the source has renamed before it compares the trees whole, so their snapshots follow. One that must go, and has snapshots, is emptied and moved to `removed-by-copy-TIME` beside the destination.

**Test** `TestMirror/the_snapshots_of_a_shot_follow_it,_or_move_aside`.

**Cost** A directory beside the destination, which only its maker can enter. If the mount or the credential has no such place, the send fails, and says to delete those snapshots.
