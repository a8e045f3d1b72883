# On a render node, `--when-complete` leaves an unsafe snapshot under its name

**State** Open.

**Found by** An independent tester of the check (a model).

**Seen** A frame changed between the last look and the snapshot. The command failed, and the snapshot kept the name.

**Cause** It relied on deleting the snapshot, which a render node may not.

**Fix** None yet. We took the snapshot as `unchecked-TIME`, with the name that it was destined for, and let any client confirm that name. That was undone, since it [failed beside a mirror, and let a render node name another's snapshot](bug-fix-provisional-names.md).
Another try must bind the confirmation to the taker, and settle what mirrors, holds and rollbacks do meanwhile. A right to withdraw one's own snapshot would break the rule that a render node deletes none. Naming a hidden snapshot would leave nothing behind, but tasks share those, and a recovery may drop them.

**Test** internal/lab/e2e/reproducers/testdata/user-render-node-leaves-an-unsafe-snapshot/run, which is marked.
