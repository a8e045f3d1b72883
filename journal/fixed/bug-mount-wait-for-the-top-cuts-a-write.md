# A snapshot had half of a write that had waited for the top

**State** Fixed.

**Kind** Wrong answers.

**Seen** Every time, in a pid namespace, if the mount's first write under `O_RDWR` and `O_SYNC` came while the top was locked for over a second. A snapshot had 508 KiB of 1 MiB.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). The mount looked their directory up when the first piece was already in the log. The client took the silence for the write's end.

**Fix** The lookup comes before the piece (`internal/mount/data.go`). If the file is first opened with `O_RDWR` during the write, the lookup is made beside it.

**Test** `TestAWriteThatWaitsForTheTopIsNotCutInHalf` and `TestAWriteDoesNotPauseWhenItsFileBecomesMappable` in `internal/lab/e2e/mounts/mappers_test.go`. Each fails without its half of the fix.

**Cost** None.

**Attack** A second reader opened the file with `O_RDWR` between two pieces, and a snapshot had 508 KiB of 2 MiB. That led to the second half of the fix.
By the code, a piece can still wait for a page that somebody's first read keeps locked for those 2 s, as it can for any slow read. That was not tried.
A third reader took the second half out, and its test failed. With it, the lookup beside the write gave a pin once the top was free, and the next change had its stores. The holder of the top's lock [still waited](bug-mount-change-waits-for-the-top-that-it-has-locked.md).
By reading, the same 2 s can fall between two pieces if the write's source is the first page of another file that is open with `O_RDWR`. That is a slow source like any other, and was not tried.
