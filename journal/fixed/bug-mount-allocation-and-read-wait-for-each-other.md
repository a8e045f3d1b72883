# A `fallocate` and a cached read waited for each other, until the read failed

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** With no fault. Another mount shortened a file. This one then allocated less than the old size, beside a `sendfile`. Both waited for 10 or 20 s, and then `sendfile` could fail with ESTALE.
No release had this: it came with [the drop of old pages before a `fallocate`](bug-mount-write-uncovers-false-zeros.md).

**Cause** The drop waited for a page whose read had to lower the kernel's size first. The kernel takes no size from an answer during a `fallocate`.

**Fix** The `fallocate` stops waiting once a read finds the kernel's size too great (`refreshBelowAllocation`). The drop goes on by itself.

**Test** `TestAnAllocationDoesNotWaitForAReadThatWaitsForIt` in `internal/lab/e2e/mounts/gaps_test.go`.

**Cost** A goroutine for each `fallocate`. If another mount shortens the file again during the call, the kernel may raise its size before the old last page is gone.

**Attack** Without the fix, a second reader saw the test fail in three runs of five on a loaded machine. It goes by sleeps, so it can miss the bug. With the fix it passed five times.
By reading, the watching goroutine ends with the call, and a read that is already waiting ends the wait at its next try. A read that found the size too great just before the `fallocate` can end the wait too,
and if that comes before the `Stat` has answered, no drop begins. The file was then shorter than the kernel's size, so the zeros are false only if another mount has written there within that moment. That was not provoked.
