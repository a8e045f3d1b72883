# An open descriptor ended at the file's old length, long after another mount's close

**State** Fixed.

**Seen** After a rename, unlink or `realpath` of an open file, `pread` and `SEEK_END` gave 1,000 of 5,000 bytes.

**Cause** The mount took the size in its last answer for the kernel's, but had itself made the kernel discard that answer.

**Fix** A direct read needs no size. For seeks and cached reads, a greater size is [pushed](bug-mount-lock-leaves-old-size.md) before it is told, so nothing rests on the answer.

**Test** `TestReadsOfChangingFiles` ("a call by name leaves no old length") in `internal/lab/e2e/mounts/reads_test.go`. It fails without the fix. The reproducer says "right".

**Cost** That of [the read of a file that is saved again](../bug-check-read-beside-overwrite-gives-zeros.md).

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on Linux 6.1.
