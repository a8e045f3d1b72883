# On a render node, `--when-complete` leaves an unsafe snapshot under its name

**State** Fixed.

**Found by** An independent tester of the check (a model).

**Seen** A frame changed between the last look and the snapshot. The command failed, and the snapshot kept the name.

**Cause** It relied on deleting the snapshot, which a render node may not. Nor could anybody if a mirror held it, or if the command was killed.

**Fix** From level 3 the command checks a draft: a pin that no task shares, and that no `.snap` lists. If it passes, its session gives it the name. Otherwise it goes with the command's descriptor, or with the session. Nothing is deleted or renamed.
A draft keeps its sequence, so a snapshot can now appear behind a later one. A mirror therefore waits at a draft, and a recovery keeps a snapshot that any group knows by name.
A check heeds earlier drafts as it does snapshots. At first it did not, and an independent tester (a model) had a pass vanish unseen between two checks that overlapped.
That tester also showed that the command slept three times as long as an outage that had cost it its draft. It now rests by the time of its look alone. And a mirror of the last release overtook a draft, and so never sent it. So the upgrade asks for new mirrors before level 3.

What failed or was rejected:
- We took the snapshot as `unchecked-TIME`, and let any client confirm its name. That [failed beside a mirror, and let a render node name another's snapshot](bug-fix-provisional-names.md).
- A right to withdraw one's own snapshot would break the rule that a render node deletes none.
- To refuse the name once a later snapshot exists would spare the mirror its wait. But a check that outlasts a schedule's interval would never end.

**Test** drafts_test.go in internal/lab/e2e and in internal/meta/timeline.

**Cost** Two more calls to the timeline. A mirror sends no later snapshot of that directory during the check, and lists the source once more for each that it sends.
