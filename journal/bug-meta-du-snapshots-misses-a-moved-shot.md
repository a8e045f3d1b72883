# `du --snapshots` says 0 B for a directory whose subdirectory has 4 MiB

**State** Open.

**Found by** An independent tester of the metadata (a model). Line numbers are those of ced2b657.

A shot's own snapshot holds a deleted frame, and so does a later snapshot of its parent. The shot is moved from `wip` to `final`, and its snapshot follows it.
`du --snapshots final/shot` gives 4 MiB, but `du --snapshots final` gives 0 B. Likewise, if a file is moved out of a snapshotted directory, snapshotted there and removed, the first directory shows 0 B.

**Kind** Wrong answer.

**Promise** D2, and docs/space.md: it "shows the data below `PATH` that no live file has, however many snapshots or pins share it".

**Needs** Plain use.

**Seen** 3 of 3 runs. The control, without the move, is right.

**Cause** `internal/meta/shard/records/exclusive.go:127`: `figureFor` asks `wasBelow` only about the one snapshot under which a record happens to be filed, and `filedAround` visits only snapshots in or above `PATH`.
Here the record is filed under `wip`'s snapshot, which is neither. By reading, the figure also jumps when that unrelated snapshot is deleted.

**Proposed fix** Not tried. Count a record if any of its holders has it below `PATH`. Also visit the snapshots that hold a directory which is now below `PATH`, and those that files and directories have moved to, as `heirs` does for diffs.
Asking only whether the file's directory is below `PATH` today passes the script, and leaves the case of the moved file.

**Test** `TestReproducers/meta-du-snapshots-misses-a-moved-shot`, which is expected to fail.
