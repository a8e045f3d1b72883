# An asynchronous read at a file's old end finds nothing, though another mount has lengthened it

**State** Open.

**Seen** On Linux 7.3, `io_submit` gave 0 bytes more than 1 s after the other mount's close. By the kernel's code, io_uring does the same.

**Cause** For a direct handle, the kernel answers an asynchronous read at or beyond its own size without asking. Read-only handles became direct with the fix of
[the read of a file that is saved again](bug-check-read-beside-overwrite-gives-zeros.md), so for them this is new. That fix stays, since its bug gave wrong bytes to ordinary reads.

**Fix** None yet. No request reaches the mount, so it would have to ask about every open file once a second, and push the size. That is a call to the metas
for each open file of each node, and would keep every read lease's term running. It could be limited to files whose end somebody has reached. Not tried.

**Test** `TestAnAsynchronousReadSeesAFileGrow` in `internal/e2e/mounts/known_test.go` is expected to fail.

**Cost** None.

**Known issue** A program that follows a growing file by io_uring or `io_submit` may not see what another mount appends. Call `fstat` before reading at the end.

**Attack**
