# A pass is forgotten if the checked directory was removed and made again

**State** Open.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** `rm -r shot`, and a new render of one of its two passes, was safe from `shot/render`, though a snapshot of the parent had both.

**Cause** The top of a survey knew only the snapshots that hold its inode.

**Fix** None yet. A check from a directory above sees the loss. We made the survey try its top's path in every snapshot of its ancestors, and undid that, since it [refused finished shots](bug-fix-new-shot-is-refused-for-another-directorys-past.md).
That fix also missed two cases with the same cause. One is a directory that has taken another's place, if the earlier snapshot has both. The other is a limited mount, if that snapshot has the shot outside its subtrees, which an independent tester of the check's fixes (a model) found.
A fix must tell a removed directory from one that lives on elsewhere, and learn whether a snapshot has a path without the right to read it.
A second attempt did both, in the mount, and was undone too. An independent tester (a model) showed that it refused a new directory after a rollback had removed the old one, or after that had been renamed and then deleted. It also missed a remade directory that was then moved.

**Test** internal/lab/e2e/reproducers/testdata/fix-emptied-pass-is-forgotten/run, which is marked.
