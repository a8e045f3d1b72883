# A snapshot had half of a write that had waited for the top

**State** Fixed.

**Kind** Wrong answers.

**Seen** Every time, in a pid namespace, if the mount's first write under `O_RDWR` and `O_SYNC` came while the top was locked for over a second. A snapshot had 508 KiB of 1 MiB.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). The mount looked their directory up when the first piece was already in the log. The client took the silence for the write's end.

**Fix** The lookup comes before the piece (`internal/mount/data.go`). By the code it can still come later, if the file is first opened with `O_RDWR` during another descriptor's cached write, and the top is locked just then.

**Test** `TestAWriteThatWaitsForTheTopIsNotCutInHalf` in `internal/e2e/mounts/mappers_test.go`, which fails without the fix.

**Cost** None.

**Attack** Only by its author.
