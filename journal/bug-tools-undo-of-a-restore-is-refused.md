# The undo that a rollback prints is refused, if the rollback brought back a removed file or directory

**State** Open.

**Kind** Broken promise.

**Promise** A rollback first takes a snapshot, "and rolling back to it is the undo". PATH "may be gone by now" (docs/semantics.md). The command itself prints "To undo that: ...".

**Needs** No fault. A rollback of a path that had been removed, which is the commonest use. No data is lost: `rm -r` has the effect of the undo.

**Seen** Every time, for a file and for a directory. The printed command exits with 1 and says "it did not exist then". For a file that was only changed, it works.

**Cause** internal/cli/restore.go:152 refuses a subject that the snapshot lacks. Without that check the cluster refuses it with ENOENT, so nothing can roll a name back to being absent. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Let the rollback of a name that the snapshot lacks remove it, with the usual preview and undo snapshot, at least when the snapshot is an undo.
The trap: if that is allowed for every snapshot, a mistyped snapshot name with `--yes` removes the path. Printing the parent's rollback instead would also undo everybody's later work there.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/tools-undo-of-a-restore-is-refused/run`. It is expected to fail.

**Known issue** The printed undo is refused if the rollback brought back a removed path. Remove the path instead.
