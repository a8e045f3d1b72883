# A used `--id` reports a rollback to another snapshot as done, if the two snapshots have one name

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model). Line numbers are those of ced2b657.

`rollback shot _good_23554 --id job7` succeeds. `rollback shot _good_25603 --id job7`, another ancestor's snapshot, then exits 0 with "had already been rolled back to _good_25603", which never happened, and leaves the wrong frames.
The same happens when `good` has been deleted and taken again, as in a nightly script whose id is made of the shot and the snapshot's name.

**Kind** Wrong answer.

**Promise** S66. docs/semantics.md: an id "that was used for another path or snapshot is refused", and "the form `_NAME_INODE` is never ambiguous".

**Needs** Plain use: an id that is used again by mistake, which is what the refusal is for.

**Seen** 2 of 2 runs in both ways, and once by hand. The control, in which the second snapshot has another name, is refused.

**Cause** internal/cli/restore_id.go:78 compares only `OwnName()`, which drops the inode. `rollback.run` then never sends the request, so the timeline's comparison of sequences (`isRepeatOf`) is not made.
By reading, `clone` (restore.go:278) likewise reports "already cloned" for any source that it cannot find.

**Fix** If the name leads to a snapshot, that must be the one of the first attempt. Only if it leads to none are the names compared, with the inode if one is given. A clone whose source the snapshot lacks is no repeat either.

**Test** `rollback-ids.sh` in `internal/lab/e2e/mounts`, which failed without the fix.

**Cost** A repeat is refused once the name has been given to another snapshot.
