# A change in the top waited for its own lock, 5 s for each mapped file

**State** Partly fixed.

**Kind** Hangs and crashes.

**Seen** On a user's mount and in a pid namespace, once the kernel had dropped unused names. One create took over two minutes. Other changes waited 5 s too, and snapshots had markers without the stores before them.

`realmfs torture` met it too, in its container (seed 950001). With a remount every 2 s, seed 950030 had it at once before the fix, and seeds 950031 and 950012 did not have it afterwards.

**Cause** It came with [the secret names for stores](bug-mount-mapped-store-missing-before-done.md). Nothing held the directory of secrets, and looking it up again needs the top's lock. The change had that, and waited anew for each file.

**Fix** Before a file's first page can be stored to, the mount pins the directory, until no file is open for writing (`Pin` in `internal/mount/device/linger.go`). It does so in a copy of the mount, so an unmount still succeeds.
And once a secret name has taken too long, the change tries only procfs for its other files.
A user's mount that may make no user namespace has no copy, and nor has an unbindable one. Those pin the directory in the mount itself.

**What is left.** The pin takes one lookup in the top. While that cannot be made, because the top has been locked or its shard down ever since the first mapping, there is no pin. Each newly mapped file's first page then waits 2 s,
and leaves a goroutine until the lookup is over. Each change waits 5 s and goes on without the stores, unless procfs leads to the file.

| Weighed, and not built | Why not |
|---|---|
| A pin for the mount's whole life | It keeps the connection, so an unmount would no longer end the mount. |
| Waiting for the lookup without a limit | The holder of the top's lock may be waiting for that very read or write. |
| Not waiting for a lookup that is late already | A change could then get the top's lock first, and leave stores out where it now has them. |
| Refusing the change | Every write of that user would fail for as long as the top is stalled, where servers that are away should only make calls wait. |

**Test** `TestStoresPrecedeAChangeInTheTopAfterTheKernelHasDroppedItsNames` and `TestAChangeWaitsOnlyOnceForAMountThatCannotReachItself` in `internal/lab/e2e/mounts/mappers_test.go`. Both fail without the fix.
So does `TestStoresPrecedeAChangeInTheTopOfAMountThatCannotBeCopied`. `TestStoresPrecedeAWriteWhileTheTopStaysLocked` in `known_test.go` is expected to fail.

**Cost** The first page of a file that can be mapped takes a few more requests, unless the directory is pinned. Opening, mapping and closing a file took under 2 ms before and after.
A mount without a copy is busy until the last release has come, so an unmount right after the last `close` of a mapped file can give EBUSY.

**Known issue** On a user's mount or in a container, a file that is first mapped for writing while the top directory is stalled waits 2 s for its first page. Until the stall ends, each of that user's changes waits 5 s, and a snapshot can have it without the earlier stores. Call `msync` before writing a `done` marker.

**Attack** By its author, with the mixed load of the fix named above. A second reader found that a file that was closed and mapped again got no new pin, since the mount still had its note of the first mapping.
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
