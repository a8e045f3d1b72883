# Changes wait for the unreachable writer of a mapped file, with their directory locked

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** Y2, B6, S19.

**Needs** An unsaved mapped write to a file whose write lease another mount holds, and that mount paused or cut off.

**Seen** A `mkdir` beside the file waited until the other mount resumed. So did a snapshot of that directory through the same mount. By reading, so does the exit of a process of that user that holds an `fcntl` lock.

**Cause** A change must [follow its user's mapped writes](bug-mount-mapped-store-missing-before-done.md), and root's must follow everybody's. The write-back needs the lease. Meanwhile the kernel keeps the
change's directory locked, so every first lookup of a name there waits, also that of `.snap`. Other mounts are not held up.

**Fix** A fault test met it with correct locking (seed 52762905): the last holder was cut off with an idle lease, and the next one's whole mount stood still for 26 s.
So an unlock now first gives up the leases of files for which clients have waited on each other (`TestAnUnlockGivesUpTheLeaseOfAFileThatClientsTakeTurnsAt`). Choosing by mapped writes would miss a holder that
uses `write`, and would cost SQLite's WAL mode a new lease in each transaction. A first turn is still exposed, and so is the moment before a marker ends the holder's last write.

| Weighed, and not built | Why not |
|---|---|
| Going on after 0.2 s, as earlier releases did | A snapshot could have the change without the mapped write (P2). |
| Answering ESTALE to free the lock, as a create of an existing file does | The kernel starts again only once. An open can then wait with no lock, but a change of a name comes back with the same lock. |
| Letting root skip other users' stuck files | It would spare only root's changes, and would weaken their promised order. |
| Logging the write-back before it has the lease | Two mounts could wait for each other's leases at their commits. |

**Test** `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` takes 31 s for each kind of change without the fix below, and fails.

**Sending the change back** The second row was wrong. The change does come back with the same lock, but its second walk begins with a request that holds none, and the call now waits there (`internal/mount/unlocked_wait.go`).
Waiting in the first walk would need no ESTALE, but `mkdir .snap/NAME` looks like any other `mkdir` until its last step.
The change itself must wait: the write has been made, P2 forbids passing it, and the other mount may keep its lease for 30 s (S20). Only a lease for every mapped page would prevent that write, and readers would then wait instead.
A `link`, and a `chmod`, `chown`, `touch` or `setxattr` of the directory by path, are now sent back too. So are the changes of names on a user's mount, since each of their calls but `bind` starts again, and procfs need not say which it is.
The directory stays locked for a `bind` and a change of its attributes by descriptor, which the kernel does not start again, and for a call on its second walk. It also does for an `mknod` or a change of attributes that the mount cannot trace,
and for every caller outside its pid namespace. All of those are thread 0, so the second walk could not be told from a snapshot's. The only other way to free the lock is to fail the change.
A create that has waited has used its second walk, so it gives ESTALE if another client takes the name in the next instant and that file cannot be opened at once.

**Since pages are lent [under the lease](../mapped-pages-under-the-lease.md)** the write waits in its page fault, where it holds up nothing else, if its file has been written through a mapping on that mount before, or its process
holds an exclusive lock (`TestAMappingThatIsKnownToWriteWaitsForAnUnreachableWriter`). A first write through a writable mapping [now waits there too](bug-promise-short-pause-costs-another-mount-its-write.md) (`TestAFirstMappedWriteBesideAnUnreachableWriterDelaysNoChange`).
Now [every page needs the lease](../no-page-without-the-lease.md), so every store waits in its fault, also after an `mprotect`. That ends this bug.
`TestEveryMappedWriteWaitsForAnUnreachableWriter` and `TestAStoreThatWaitsForAnotherWriterDelaysNoChangeAndNoSnapshot` demand that changes go on meanwhile, and replace the tests that are named here.
Sending a change back stays, for the pages of a mount that has needed over 10 s to save them.

The longer wait of that fault showed a flaw in the second walk. A `chmod` or `setxattr` of the directory asks about no step but its parent, and a parent that had been quiet for a second was cached. The call then
waited with its lock after all. The parent's attributes are now forgotten too. `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` fails without that.
