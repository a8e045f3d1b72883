# A pass is forgotten if the checked directory was removed and made again

**State** Fixed.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** `rm -r shot`, and a new render of one of its two passes, was safe from `shot/render`, though a snapshot of the parent had both.

**Cause** The top of a survey knew only the snapshots that hold its inode.

**Fix** From level 3 a directory that takes the name of a removed one lists that inode as its forerunner, and so does the copy that a rollback brings back. The check compares a directory with its forerunners, and with what lay at its path in those of its ancestors (`client/forerunners.go`).
It reads them through its own `.snap`, with the rights that the full path would need. So it works in a volume too, and a limited mount learns that one is withheld.

Two attempts guessed at the forerunner from paths, when the check ran, and were undone:
- The first tried the top's path in every snapshot of its ancestors, and [refused finished shots](bug-fix-new-shot-is-refused-for-another-directorys-past.md). It missed a directory that had taken another's place, and a snapshot outside a limited mount's subtrees.
- The second spared directories that lived on elsewhere. An independent tester (a model) showed that it refused a new directory after a rollback had removed the old one, or after that had been renamed and then deleted. It missed a remade directory that was then moved.

Only the moment at which a name changes hands tells these apart.

An independent tester (a model) showed that the third let a user read below a closed directory, since a directory's own snapshot skipped the guards. It no longer does for a forerunner, and the search stops at a closed directory (forerunner-rights.sh).
It also refused a shot that had come through a remade staging directory. We then had a directory lose its forerunners when it got another name. So a rename, or a move out of a remade parent, made a refused snapshot safe.

Now a directory keeps them, and takes along those that it has had through its ancestors (`internal/meta/shard/forerunners.go`). Each is [dated](bug-move-changes-an-old-snapshots-verdict.md). A new name ends only those from which everything was moved out, as from a staging directory, and only for later snapshots.
One snapshot can so have several forerunners of a directory. The check compares each, where it had taken the first.

**Test** frame-successors.sh in internal/lab/e2e/mounts, and `TestALimitedMountGivesNoKinderVerdict`.

**Cost** Up to 32 entries in a remade directory's inode. A check asks once more for each directory, each ancestor and each forerunner.
A directory's rename reads each ancestor but the root, and so waits for their shards. It takes along only paths of up to 512 bytes.
A shot that came through a staging directory is refused for an earlier one's passes, if anything was deleted from that, or it had over 2,048 names. A remade shot makes the same calls. `--ignore` settles it.
