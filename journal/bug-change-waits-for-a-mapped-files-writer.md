# Changes wait for the unreachable writer of a mapped file, with their directory locked

**State** Open.

**Kind** Hangs and crashes.

**Breaks** Y2, B6, S19.

**Needs** An unsaved mapped write to a file whose write lease another mount holds, and that mount paused or cut off.

**Seen** A `mkdir` beside the file waited until the other mount resumed. So did a snapshot of that directory through the same mount. By reading, so does the exit of a process of that user that holds an `fcntl` lock.

**Cause** A change must [follow its user's mapped writes](bug-mount-mapped-store-missing-before-done.md), and root's must follow everybody's. The write-back needs the lease. Meanwhile the kernel keeps the
change's directory locked, so every first lookup of a name there waits, also that of `.snap`. Other mounts are not held up.

**Fix** None yet. A fault test met it with correct locking (seed 52762905): the last holder was cut off with an idle lease, and the next one's whole mount stood still for 26 s.
So an unlock now first gives up the leases of files for which clients have waited on each other (`TestAnUnlockGivesUpTheLeaseOfAFileThatClientsTakeTurnsAt`). Choosing by mapped writes would miss a holder that
uses `write`, and would cost SQLite's WAL mode a new lease in each transaction. A first turn is still exposed, and so is the moment before a marker ends the holder's last write.

| Weighed, and not built | Why not |
|---|---|
| Going on after 0.2 s, as earlier releases did | A snapshot could have the change without the mapped write (P2). |
| Answering ESTALE to free the lock, as a create of an existing file does | The kernel starts again only once. An open can then wait with no lock, but a change of a name comes back with the same lock. |
| Letting root skip other users' stuck files | It would spare only root's changes, and would weaken their promised order. |
| Logging the write-back before it has the lease | Two mounts could wait for each other's leases at their commits. |

**Test** `TestAChangeThatWaitsForAMappedFilesWriterDelaysNoSnapshot` in `internal/lab/e2e/mounts/known_test.go` is expected to fail.
