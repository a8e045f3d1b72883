# A rollback removed frames that its preview had not shown

**State** Fixed.

**Kind** Wrong answers.

**Seen** The console's dialog said "Nothing has changed". While it was open 24 frames were saved, and the rollback removed them. They were in the undo snapshot, but nobody knew to look. The command's prompt had the same gap.

**Cause** Nothing tied the rollback to its preview.

**Fix** The preview comes with a fingerprint: a hash of every name that differs from the snapshot, and of the inode, generation and attributes behind it (`internal/snapshot/compare/fingerprint.go`).
The rollback carries that. The client compares it first, which harms no writer. The timeline's leader compares it again with the undo snapshot, when the tree is frozen and before
anything is built. So no save can come between the check and the rollback.

| Option | Why not |
|---|---|
| Make the diff again just before the rollback | It leaves a gap that includes the writers' half second to flush. And a file that is saved a second time gives the same line. |
| Take a snapshot at the preview, and compare that with the undo | Looking would change the cluster, and a command that is killed would leave the snapshot behind. |
| Freeze the tree while the question is open | Renders would fail while somebody reads. |

**Test** `TestARollbackTakesBackOnlyWhatItsPreviewShowed` in `internal/lab/sim` makes six kinds of change after the client's check. `answers-to-questions.sh` in `internal/lab/e2e/mounts` has the prompt.

**Cost** Up to one call for each new name, in each of three passes. A rollback with `--yes` pays nothing.

**Limit** Only voiding the leases makes the tree stand still. So a refusal by the leader comes after the writers in the tree have lost theirs, as the prompt had warned.
