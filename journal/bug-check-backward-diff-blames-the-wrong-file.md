# A diff from a newer snapshot to an older one calls the wrong file changed

**State** Open.

**Found by** An independent tester of the whole system, by a recorded check (a model). Line numbers are those of ced2b657.

`snapshot diff PATH FROM TO` lists a changed file by its path in TO. If FROM is the newer snapshot, it uses the path in FROM, while renames still lead to TO. So after a rename, `changed` names a path that TO lacks, or another, untouched file. A script that applies the diff keeps the wrong bytes.

**Kind** Wrong answer.

**Promise** S40: a diff between snapshots is exact (docs/semantics.md). Neither that nor `snapshot diff --help` limits the order, or says that the paths change sides.

**Needs** Plain use. FROM is newer than TO, and something was changed while it, or a directory above it, was renamed.

**Seen** 2 of 2 runs. The control, with the older snapshot first, is right.

**Cause** internal/snapshot/compare/changes.go:120. `Reverse` leaves the path of `Changed` as it is. Its comment says so, but users are not told.

**Proposed fix** Not tried. Keep both paths in each `Changed`, and swap them in `Reverse`. Swapping only where the file has a `renamed` line of its own would pass the script, and leave everything below a renamed directory wrong.

**Test** `TestReproducers/check-backward-diff-blames-the-wrong-file`, which is expected to fail.
