# After a fence, a write() that returned a count was lost, and later changes succeeded

**State** Fixed.

**Seen** A fence came in the middle of one long `write()`. It returned 8,843,264, `mkdir done` succeeded, and the snapshot had `done` beside an empty file.

**Cause** The EIO for a later piece counted as the report, but the kernel replaces it by the count of the earlier pieces.

**Fix** The mount remembers each handle's last accepted piece. An error counts only if its piece cannot continue that one. `Write.More` would not do, since the kernel also cuts a `writev` of many buffers, a cached write and a `sendfile` into pieces that are not full. So for a piece that follows the last one, the mount looks at the system call (`beginsWrite`). The next error counts, unless the call splices.

**Test** `TestAShortWriteReportsNoLoss` in `internal/lab/e2e/mounts/fence_test.go`, which fails when every error counts; `TestOnlyTheFirstPieceOfACallIsSureToDeliverItsError` in `internal/mount/reports_test.go`. The original reproducer failed before, and passes now.

**Cost** Where the mount cannot see the call, a sequential writer that exits after its first EIO leaves the mount needing a reset. Each piece takes one more uncontended lock; that was not measured.

**Attack** A second reader reran the reproducer, which passes. From knowledge of the kernel, not from a run: `splice`, `sendfile` and `copy_file_range` try the rest again after a partial write, and return
a count though that fails too. So the second error counted falsely. It no longer does in those calls; `TestASecondErrorIsSureToArriveUnlessTheCallSplices` checks the rule alone. Asynchronous writes were not tried.
