# A change in the top waited for its own lock, 5 s for each mapped file

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** On a user's mount and in a pid namespace, once the kernel had dropped unused names. One create took over two minutes. Other changes waited 5 s too, and snapshots had markers without the stores before them.

`realmfs torture` met it too, in its container (seed 950001). With a remount every 2 s, seed 950030 had it at once before the fix, and seeds 950031 and 950012 did not have it afterwards.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). Nothing held the directory of secrets, and looking it up again needs the top's lock. The change had that, and waited anew for each file.

**Fix** The mount pins the directory for its whole life, in [a private copy](../private-copy.md). One that has no copy pins it at the first mapping, and nothing waits for that.
While there is no pin, a change [drops the mapped pages](../mapped-writers.md), which needs no lookup.

The first fix pinned the directory at the first mapping on every mount. If the top was locked then, the first page waited 2 s, and each change waited 5 s and went on without the mapped writes.

**Test** `TestStoresPrecedeAChangeInTheTopAfterTheKernelHasDroppedItsNames` and `TestAChangeWaitsOnlyOnceForAMountThatCannotReachItself` in `internal/lab/e2e/mounts/mappers_test.go`. Both fail without the fix.
So does `TestStoresPrecedeAChangeInTheTopOfAMountThatCannotBeCopied`. `TestMappedWritesPrecedeAWriteWhileTheTopStaysLocked` failed with the first fix.

**Cost** A mount without a copy is busy until the last release has come, so an unmount right after the last `close` of a mapped file can give EBUSY.

**Attack** On the first fix. By its author, with the mixed load of the fix named above. A second reader found that a file that was closed and mapped again got no new pin, since the mount still had its note of the first mapping.
The change then waited 5 s and left the stores out. The note now ends with the last release (`TestStoresToAFileThatIsMappedAgainPrecedeAChangeInTheTop`, which failed first).
Three threads opened, wrote and closed files under `O_RDWR` and `O_SYNC` beside refused opens and changes in the top, and none took over 0.4 s on an overloaded machine. Then root's mount ended within 0.4 s of its unmount:
a plain one, in a pid namespace, with a peer in another mount namespace, and a lazy and a forced one with the pin held. A user's pin was only read.
A third reader ran the second one's changes. Each of their tests failed with its change taken out. In a pid namespace, 306 rounds of mapping, storing, a change in the top and a snapshot ran beside a remount every 3 ms
and two threads that opened and closed files under `O_RDWR`. No store was missing, and no change took over 0.2 s. A pin that was made beside a write came once the top was free, and outlasted a remount.
A change that queued for the top behind a late pin had its stores. A user's mount had them in 6 rounds of 6 beside remounts, and also in a build that could make no user namespace.
Two things failed: an unbindable mount left the stores out, which is fixed, and so did a write under a locked top, which is marked.
A fourth attacked the pin in the mount itself, on an unbindable mount, after 30 rounds of mapping, storing and closing. A plain unmount right after the close gave EBUSY, as the cost says, and succeeded 50 ms later.
A lazy one, a forced one and SIGTERM, each with the pin held, ended the mount within 0.1 s of the close. The stores were saved after the plain and the lazy one. Each was run twice.
By reading, an open is counted before its file can be mapped, and a release forgets the mapping before it ends the pin, so no pin ends while it is needed. A user's mount without a copy was only read.
