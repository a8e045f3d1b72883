# After a fence, the close of a later program counted as the report of an earlier one's loss

**State** Fixed.

**Seen** In `{ render; cat; true; } >frame` on one core, `render` lost its write and exited, the close by `cat` freed the mount, and the status was 0.
Conversely, a program's own `close` did not count if a thread that had ended had made its last write under `O_SYNC`.

**Cause** The mount knew the writer by the kernel's lock owner, which is an address that the next process gets again. A cached write has no owner, so there it knew only the thread.

**Fix** It knows the writer by its process.

**Test** `TestACloseInAScriptReportsNoLoss/successors`, and the case of `TestFencedWriters` with a synchronous write, in `internal/lab/e2e/mounts/fence_test.go`. Both fail without the fix.

**Cost** One look at procfs whenever another thread than the last writes through a handle; that was not measured.

**Attack** It was found by attacking [an earlier fix](bug-mount-done-marker-without-frame.md). A second reader read the fix and ran its tests, and found no fault.
By reading, the load's writers are still known by their process when they open through io_uring, change threads or start a child.
