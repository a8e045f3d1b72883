# After a reset, a background child of a lock's former holder changes the tree

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A script held a lock when its mount was fenced and reset. It then ran `(step &)`, which overwrote the present holder's file with no error. ced2b657 refuses nobody.

**Cause** The mount found the file's openers once, and then went by ancestors. An orphan has none of them above it.

**Fix** A process also counts if it has inherited a descriptor of the file, or is an orphan in a holder's session (`internal/mount/caller/family.go`).
One that has left its parent, its session and the descriptor has no part in the lock on a local disk either.

**Test** `TestAResetLetsNoOrphanGoOnWithoutItsLock`.

**Cost** Until the holder lets go, unrelated orphans of its session are refused too.
