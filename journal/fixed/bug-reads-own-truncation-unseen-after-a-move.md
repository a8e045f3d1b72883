# A mount read bytes that it had itself truncated away, after another mount had moved the file

**State** Fixed.

**Seen** For up to 1 s after `truncate` under the new name, `fstat` and `pread` gave the old 20,000 bytes.

**Cause** The moved file was a second inode to the kernel, which kept the first one's attributes and pages.

**Fix** No attributes of live files are cached, which covers `chmod` and the like too. A file that is open keeps its inode when it moves. Where a truncation
still comes through another inode, the pages of the open ones are dropped before it returns.

**Test** `TestReadsOfChangingFiles` ("a truncation under a new name reaches old descriptors") in `internal/lab/e2e/mounts/reads_test.go`. It fails without the fix. The reproducer says "right".

**Cost** Each `fstat` of a live file is a request to the mount.

**Attack** A second reader read the fix and reran the reproducer, which says "right". Its test also passes on Linux 6.1.
