# After a reset, a background child of a lock's former holder changes the tree

**State** Open.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** A script held a lock when its mount was fenced and reset. It then ran `(step &)`, which overwrote the present holder's file with no error. ced2b657 refuses nobody.

**Cause** `actsUnderLostLock` in `internal/mount` finds the file's openers once, and then goes by ancestors. An orphan has none of them above it.

**Fix** None has been tried. While a lock is lost, the mount could also look at the descriptors of the caller and its ancestors.

**Test** `internal/lab/e2e/reproducers/testdata/fix-background-child-passes-a-lost-lock/run`, marked as expected to fail.
