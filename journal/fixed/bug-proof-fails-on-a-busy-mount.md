# On a busy mount, a command's proof failed now and then with EIO

**State** Fixed.

**Seen** Once in `TestMounts/depth`, as EIO from `snapshot clone`, just after changes came to need [a proof](bug-tools-read-only-mount-rolls-back.md). Then in 19 of 20 threads
that made changes while others had the kernel evict inodes. By the code, the proofs of groups had the same fault before, and left the caller with fewer rights in silence.

**Cause** The kernel may ask for a made-up file's attributes again before it opens that. The mount answered with those of its directory, and the kernel refused an inode that had changed its type.

**Fix** `GetAttr` repeats what the lookup said.

**Test** `testProofs` of `TestMounts`, in `internal/lab/e2e/mounts/proofs_test.go`, forces the question. It failed without the fix. The load of 20 threads passes with it.

**Cost** None known.

**Attack** A second reader read the fix, and the retry of a proof that was pushed out, and found no fault. The test passed with read leases on and off.
