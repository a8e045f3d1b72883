# A pass is forgotten if the checked directory was removed and made again

**State** Partly fixed.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** `rm -r shot`, and a new render of one of its two passes, was safe from `shot/render`, though a snapshot of the parent had both.

**Cause** The top of a survey knew only the snapshots that hold its inode.

**Fix** The client finds a directory's forerunners: those that an ancestor's snapshot has at its path, and that have been removed since. One that lives on elsewhere has taken its past along. The mount searches without the caller's rights, so only a snapshot that has a forerunner must be readable. If one has both directories, the survey compares with each.
Our first attempt read the path in every snapshot of the ancestors, and [refused finished shots](bug-fix-new-shot-is-refused-for-another-directorys-past.md).
One case is left, which an independent tester of the check's fixes (a model) found: the snapshot has the forerunner outside a limited mount's subtrees. Only the metas could tell that it has the path. By reading, the same goes for a volume whose top lies below the common ancestor.

**Test** frame-history.sh in internal/lab/e2e/mounts, and `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts`. For the rest, internal/lab/e2e/reproducers/testdata/fix-emptied-pass-is-forgotten/run, which is marked.

**Cost** A check lists the snapshots of each ancestor, and looks up one name in the oldest and the newest. Where those differ it bisects. No speed was measured.
