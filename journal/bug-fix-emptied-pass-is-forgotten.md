# A pass is forgotten if the checked directory was removed and made again

**State** Fixed.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** `rm -r shot`, and a new render of one of its two passes, was safe from `shot/render`, though a snapshot of the parent had both.

**Cause** The top of a survey knew only the snapshots that hold its inode.

**Fix** It also tries its path in the other snapshots of its ancestors, as far up as the mount and the caller's rights reach.

**Test** `TestASpoiltShotIsNeverSafeWhereverTheCheckStarts` in internal/snapshot/frames, and frame-history.sh in internal/lab/e2e/mounts.

**Cost** One listing for each of those snapshots. No speed was measured.
