# An fsync through another descriptor succeeded, though the mapped stores that it wrote back were refused

**State** Fixed.

**Seen** A fenced program stored through its mapping. `fsync` of a read-only descriptor of that file succeeded, which by docs/semantics.md confirms the store.

**Cause** Since the fix of the done marker, the kernel is not told of a write-back's EIO. The client gave it only to handles that could have been mapped.

**Fix** It goes to `fsync` and `close` of every handle that was open then.

**Test** `TestFencedWriters`, "a reader's fsync or close confirms no store that was refused", in `internal/lab/e2e/mounts/fence_test.go`. It fails without the fix.

**Cost** Every reader that has the file open at that moment gets EIO from its `close`.

**Attack** It was found by attacking [an earlier fix](bug-mount-done-marker-without-frame.md). A second reader read the fix and ran its test, and found no fault.
By reading, a reader's error frees the mount of no writer's loss.
