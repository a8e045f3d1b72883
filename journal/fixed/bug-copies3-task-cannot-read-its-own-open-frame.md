# A take's task got ENOENT for the frame that it was writing

**State** Fixed.

**Found by** An independent tester of copies (a model).

**Seen** A task could not publish with `realmfs sync`, which reads back what it writes. After an `fsync` the open passed.

**Cause** A file's attributes had the size of its uncommitted changes, but the stamp of its committed ones. So a new frame looked like an old one of no take.

**Fix** `Attr.Provenance` includes uncommitted changes too. That also holds for the other checks at an open: a frame that somebody else on the mount has just changed no longer passes for the take's.

**Cost** None: it makes no call.

**Test** `TestCases/own-open-frames`, in `internal/lab/e2e/takes`.
