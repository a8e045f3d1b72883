# A rollback's preview said "No changes.", and the rollback removed a colleague's work

**State** Fixed.

**Found by** An independent tester of the clients with restricted credentials (a model).

**Seen** A shot's owner could not list a directory below it, in which somebody had saved (S51).

**Cause** The preview was an ordinary diff, which hides that, while its fingerprint covered it.

**Fix** A preview names the topmost closed directory above each hidden change. That tells the owner no more than the fingerprint did.

**Test** `diffs-of-users.sh` in `internal/lab/e2e/mounts`.

**Cost** None.

**Its tester** tried previews under 170 random ACLs, and found nothing.
