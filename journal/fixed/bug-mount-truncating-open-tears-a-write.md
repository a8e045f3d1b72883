# An open with `O_TRUNC` lands in the middle of another program's `write`

**State** Fixed.

**Found by** an independent tester of the mount (a model), at ebf2288e.

**Seen** One `write` of 16 MiB returned its whole count, while another program on that mount opened the file with `O_TRUNC`. The file and the next snapshot had megabytes of zeros, and then the end of that write. It showed in the first round of 3 runs of 3.

**Cause** The kernel does not lock the inode for such an open, and the mount took the lock only for an appender. The client took every truncation for proof that the file's writes had ended.

**Fix** The client [holds a truncation back](../truncating-between-writes.md) while a write to its file may continue.

**Cost** Such an open waits for the `write`, as on ext4. After a write that has returned and is not yet known to have, it waits for one marker.

**Test** `TestNoTruncationTearsAWrite` on real mounts, and `TestNoTruncationFallsBetweenThePiecesOfAWrite` for each route into the client. Both fail without the fix.
