# A change in the top waited for its own lock, 5 s for each mapped file

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** On a user's mount and in a pid namespace, once the kernel had dropped unused names. One create took over two minutes. Other changes waited 5 s too, and snapshots had markers without the stores before them.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). Nothing held the directory of secrets, and looking it up again needs the top's lock. The change had that, and waited anew for each file.

**Fix** Before a file's first page can be stored to, the mount pins the directory, until no file is open for writing (`Pin` in `internal/mount/device/linger.go`). It does so in a copy of the mount, so an unmount still succeeds.
And once a secret name has taken too long, the change tries only procfs for its other files. A user's mount that may make no user namespace has no pin, so there such a change still waits 5 s, once, and goes on without the stores.

**Test** `TestStoresPrecedeAChangeInTheTopAfterTheKernelHasDroppedItsNames` and `TestAChangeWaitsOnlyOnceForAMountThatCannotReachItself` in `internal/e2e/mounts/mappers_test.go`. Both fail without the fix.

**Cost** The first page of a file that can be mapped takes a few more requests, unless the directory is pinned. Opening, mapping and closing a file took under 2 ms before and after.

**Attack** Only by its author, with the mixed load of the fix named above.
