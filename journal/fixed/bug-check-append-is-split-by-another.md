# Another mount's append landed in the middle of one `O_APPEND` write

**State** Fixed.

**Found by** an independent tester who checked a record of requests against the promises (a model).

**Seen** With no fault, beside stores through a mapping of another shared file: up to a third of the lines of 1.2 MB were broken.

**Cause** There were two. A later piece waited for its user's mapped writes, which needed a commit, which waited for the rest of the write. The mount did not see that the piece was a later one, since it looked for the call's start at the descriptor's position, where no first append begins. After 3 s the write was committed in parts, and then its lease went to whoever had asked.

**Fix** A write that is committed in parts keeps its lease until the call returns, or another client has waited 15 s (`client/internal/writelog/cut_call.go`). That also covers `RWF_DSYNC`, whose first piece gave the lease up, with no stall at all.

A later piece is now recognised in four more ways (`startOfPresentCall` in `internal/mount/runs.go`). Under `O_SYNC` no call ends without an fsync. No append begins below the kernel's size, and no call has ended above it. And in procfs, an append is taken to begin after the latest short piece. That last is a guess, so it only spares the wait, and never decides what a commit holds.

**Test** Two cases of `TestAnAppendStaysInOnePiece` fail without the first part. The reproducer says "right".

**Cost** Another client waits for up to 15 s, and not 3 s, for a write whose source has stalled.
