# A snapshot waited for a whole cp, if its target was renamed meanwhile

**State** Fixed.

**Seen** On the same mount, `mkdir .snap/s` returned only when a copy of 400 MiB had ended.

**Cause** It came when the mount began to [answer `copy_file_range` itself](../bug-check-read-beside-overwrite-gives-zeros.md), for up to 2 GiB at once. The kernel keeps the target locked for the call,
and a rename waits for that with the directory locked.

**Fix** A call copies at most 8 MiB, so it holds the lock no longer than a `write` of that size.

**Test** `TestCopiesWithinAMount` ("a long copy lets go of its target") in `internal/lab/e2e/mounts/copy_test.go`. It fails without the fix. It checks the bound, and not the time.

**Cost** A program must call again after a short count, as the manual demands and `cp` does.

**Attack** A second reader found and fixed this, and found nothing wrong with a copy within one file, from a mapped file or a snapshot, with a huge length, or by a caller that is killed. A third ran `cp`, `cat` and Python's `copyfile` with sizes on both sides of the bound, and found every copy whole.
