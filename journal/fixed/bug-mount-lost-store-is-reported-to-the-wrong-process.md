# After a fence, a mapping's stores were lost in silence if another process that maps the file had had an error

**State** Fixed.

**Seen** Two processes mapped one file. One had EIO. The other stored and exited, and the mount went on taking changes.
Conversely, a process that had mapped a file twice had EIO from `msync`, and the mount still needed a reset. By reading, the load of `realmfs torture` could meet that too.

**Cause** The loss was held against the handle of the write-back. The kernel uses the one that was mapped last, whoever has stored.

**Fix** It is held against every handle of the file that could be mapped. A process that has an error on one of them has heard for all of its own (`File.MappedBy`).
A mount that cannot see its callers, as in a container, [wants an error on each handle](bug-unseen-mapper-must-hear-on-each-descriptor.md) (`TestTheLossOfAStoreIsReportedToEachUnseenProcessToo`).

**Test** `TestTheLossOfAStoreIsReportedToEachProcessThatMayHaveMadeIt` in `internal/lab/e2e/mounts/fence_test.go`. Both cases fail without the fix.

**Cost** A process that has the file open for reading and writing must have an error too, though it has mapped nothing.

**Attack** It was found by attacking [an earlier fix](bug-mount-done-marker-without-frame.md). A second reader found that it missed
[stores that were written back before the fence](bug-mount-accepted-store-is-reported-to-the-wrong-process.md). By reading, the load of `realmfs torture` always frees its mount:
one process has all handles of a mapped file, and its last `close` follows the last write-back.
