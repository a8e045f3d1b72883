# A `fallocate` and a cached read waited for each other, until the read failed

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** With no fault. Another mount shortened a file. This one then allocated less than the old size, beside a `sendfile`. Both waited for 10 or 20 s, and then `sendfile` could fail with ESTALE.
No release had this: it came with [the drop of old pages before a `fallocate`](bug-mount-write-uncovers-false-zeros.md).

**Cause** The drop waited for a page whose read had to lower the kernel's size first. The kernel takes no size from an answer during a `fallocate`.

**Fix** The `fallocate` stops waiting once a read finds the kernel's size too great (`refreshBelowAllocation`). The drop goes on by itself.

**Test** `TestAnAllocationDoesNotWaitForAReadThatWaitsForIt` in `internal/e2e/mounts/gaps_test.go`.

**Cost** A goroutine for each `fallocate`. If another mount shortens the file again during the call, the kernel may raise its size before the old last page is gone.

**Attack** Nobody else has tried it.
