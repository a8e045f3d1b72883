# After a directory was swapped in by renaming, `rollback`, `diff` and `frames` answered for the wrong directory

**State** Fixed.

**Seen** After `mv render old; mv next render`, `frames shot/render approved` said "Safe to review" of what had been `next`, and a rollback changed nothing.

**Cause** A path was taken for its present inode whenever the snapshot held that, under whatever name.

**Fix** `FindSnapshot`, which all these commands use, follows the directory's present path in the snapshot, from each ancestor. If that leads to something else, it refuses and names both readings. So `.`, a link, and
a file or a directory below the swapped one are covered too. A directory that was only renamed still works. `_NAME_INODE` means the present directory, as it does in its `.snap`. To get back what had the path,
move the directory aside and roll the path back.

**Test** `TestMounts/swapped-directories` in `internal/lab/e2e/mounts`, which failed without the fix. The original reproducer failed at 34e1abb, and passes unchanged.

**Cost** The calls that [the ambiguous names](bug-tools-name-picks-another-snapshot.md) cost.

**Attack** A second reader swapped the directories while `frames` was running. With an ancestor's snapshot it went on in the other directory, and missed a gap. The check now reads through a descriptor of the directory
for which the snapshot was found. `testSurveyOfAMovingTarget` of `TestMounts` failed before that. The original reproducer passed.
A third reader read that change and found no fault.
