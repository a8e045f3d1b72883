# A take shows a limited credential what was deleted from a shot before it was handed over

**State** Fixed.

**Seen** A shot was cleaned and moved into a vendor's subtree. `pin --take` there printed a deleted file.

**Found by** An independent tester of the product's guards (a model).

**Cause** A pin went with its directory, as a named snapshot does. But nobody can see or delete one first, and a take keeps it for a week.

**Fix** The shards and the timeline open a pin only to the subtrees in which its directory lay when it was taken. A pin lists only 64 directories above it, so a deeper one keeps the old rule. A credential that is issued later for the shot itself still reads it, as a new render node must.

**Cost** The vendor must begin a take of its own.

**Test** `TestCasesWithTheirOwnCluster/credentials`, in `internal/lab/e2e/takes`.
