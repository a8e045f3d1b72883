# With `--kernel-cache`, `copy_file_range` from an open descriptor ends at the file's old size, long after 1 s

**State** Fixed.

**Found by** An independent tester of the mount (a model). Line numbers are those of ced2b657.


**Kind** Wrong answer: a short copy with no error.

**Promise** S10 and S54. The documented exceptions are mappings, `sendfile` and `splice`.

**Needs** `--kernel-cache`, and no fault. Mount A opens a file for reading in a quiet directory. Mount B appends to it and closes. 5 s later A copies from its descriptor, with no `fstat` or `read` first.

**Seen** 2 of 2 runs: the copy ends after 100 bytes of 10,000. The control, with only `--read-leases`, is right.

**Cause** The kernel limits `copy_file_range` to the size that it has, without asking. The poll raises that size only for files with a direct reader (internal/mount/poll.go:46). This handle is cached by choice, so nothing raises it.

**Fix** [The option is gone](bug-kernel-cache-is-wrong-after-a-pause.md). Handles that are cached for another reason, such as `O_RDWR|O_SYNC`, had the same bug, so the poll now raises the size for every handle that can read.

**Test** `testCopyOfAGrownFile` in `internal/lab/e2e/mounts`, which fails without the fix.

**Cost** None that was measured.
