# A diff from a newer snapshot to an older one calls the wrong file changed

**State** Fixed.

**Found by** An independent tester of the whole system, by a recorded check (a model). Line numbers are those of ced2b657.

`snapshot diff PATH FROM TO` lists a changed file by its path in TO. If FROM is the newer snapshot, it uses the path in FROM, while renames still lead to TO. So after a rename, `changed` names a path that TO lacks, or another, untouched file. A script that applies the diff keeps the wrong bytes.

**Kind** Wrong answer.

**Promise** S40: a diff between snapshots is exact (docs/semantics.md). Neither that nor `snapshot diff --help` limits the order, or says that the paths change sides.

**Needs** Plain use. FROM is newer than TO, and something was changed while it, or a directory above it, was renamed.

**Seen** 2 of 2 runs. The control, with the older snapshot first, is right.

**Cause** internal/snapshot/compare/changes.go:120. `Reverse` leaves the path of `Changed` as it is. Its comment says so, but users are not told.

**Fix** The comparison is told the direction, and finds the path in the older tree for each changed file and directory. A line needs the right to list the way there in both trees.

**Test** `TestADiffLeadsFromTheOldTreeToTheNew` in `internal/lab/sim` now replays each of its random diffs backwards too, and failed without the fix.

**Cost** None forwards. Backwards, the directories above each change are read in both trees.
