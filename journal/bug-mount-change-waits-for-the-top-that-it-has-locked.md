# A change in the top waited for its own lock, 5 s for each mapped file

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** On a user's mount and in a pid namespace, once the kernel had dropped unused names. One create took over two minutes. Other changes waited 5 s too, and snapshots had markers without the stores before them.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). Nothing held the directory of secrets, and looking it up again needs the top's lock. The change had that, and waited anew for each file.

**Fix** Before a file's first page can be stored to, the mount pins the directory, until no file is open for writing (`Pin` in `internal/mount/device/linger.go`). It does so in a copy of the mount, so an unmount still succeeds.
And once a secret name has taken too long, the change tries only procfs for its other files. A user's mount that may make no user namespace has no pin, so there such a change still waits 5 s, once, and goes on without the stores.

**Test** `TestStoresPrecedeAChangeInTheTopAfterTheKernelHasDroppedItsNames` and `TestAChangeWaitsOnlyOnceForAMountThatCannotReachItself` in `internal/e2e/mounts/mappers_test.go`. Both fail without the fix.

**Cost** The first page of a file that can be mapped takes a few more requests, unless the directory is pinned. Opening, mapping and closing a file took under 2 ms before and after.

**Attack** By its author, with the mixed load of the fix named above. A second reader found that a file that was closed and mapped again got no new pin, since the mount still had its note of the first mapping.
The change then waited 5 s and left the stores out. The note now ends with the last release (`TestStoresToAFileThatIsMappedAgainPrecedeAChangeInTheTop`, which failed first).
Three threads opened, wrote and closed files under `O_RDWR` and `O_SYNC` beside refused opens and changes in the top, and none took over 0.4 s on an overloaded machine. Then root's mount ended within 0.4 s of its unmount:
a plain one, in a pid namespace, with a peer in another mount namespace, and a lazy and a forced one with the pin held. A user's pin was only read.
There is no pin while the top has been locked ever since a file's first mapping, so the lock's holder can still wait its 5 s. By the code there is none on an unbindable mount either.
And while there is none and the top's shard is down, each newly mapped file's first page waits 2 s, and leaves a goroutine until the shard is back.
