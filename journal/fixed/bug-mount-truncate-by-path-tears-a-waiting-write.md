# `truncate` by path lands in the middle of a write that has waited for another mount

**State** Fixed.

**Found by** an independent tester of the mount (a model), at ebf2288e.

**Seen** The mount with a log's lease paused for 1 s. On another, a `write` of 4 MiB and a `truncate` waited for it. The log then had all of that write but its first 508 KiB, and no call had failed.

**Cause** While a write waits, a lookup gives a stand-in for its file. The kernel locked that for the truncation, and the client took the request for proof that the write was over.

**Fix** The client [holds a truncation back](../truncating-between-writes.md) while a write to its file may continue, whichever node the kernel has locked.

**Cost** None beyond that of [the same fix for `O_TRUNC`](bug-mount-truncating-open-tears-a-write.md).

**Test** "A path" in `TestNoTruncationFallsBetweenThePiecesOfAWrite` forces the order, and fails without the fix. `TestNoTruncationTearsAWrite` has three rounds of the case on real mounts.
Without the fix 2 of 4 such rounds failed, since either call may be the first to use the lease.
