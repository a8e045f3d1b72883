# In a container, a plain write failed after another mount had shortened the file

**State** Fixed.

**Found by** An independent tester of the mount's fixes (a model).

**Seen** Without the host's procfs, a log's next line got EINTR after a `copytruncate`, and stdio dropped it. The last release was right.

**Cause** The fix for [unseen appends](bug-unseen-append-after-a-truncation.md) refused every write at the former end that was not seen to be plain.

**Fix** It refuses only one that is seen to be an append.

**Test** `TestAnUnseenPlainWriteGoesOnAfterAnotherMountsTruncation`.

**Cost** Without the host's procfs, such an append lands at the former end again.
