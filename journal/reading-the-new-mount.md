# A second reading of the marker, the private copy, mapped writes and the page cache

**Read** Those parts of `internal/mount`, `client/mapped.go` and `writelog/split.go`. Also `client/admit.go`, which does the same as the seven calls that it replaced.

**Tried**, with 5a6ff27 as the control, on Linux 7.3. A checked mix of 15 operations (mappings, `O_SYNC`, truncation, appends, `sendfile`) ran on one mount, and on two that took turns under a lock.
So did SQLite in both modes, `tail -F` beside a rotation, a program run from the mount and 40 writers: on root's mount, one in its own pid namespace, and one left only in another mount namespace.
rsync and git ran to their end on root's. Not tried: a user's mount, since only root could open `/dev/fuse`, and a paused mount beyond the existing tests.

| Found | Result |
|---|---|
| A `chmod` or `setxattr` of a file with a dirty mapping and an `O_SYNC` descriptor held up all of the mount's commits for 3 s. Its write-back began a run, whose marker could not pass it. | Fixed: no run begins while a request has the inode locked (`testChangesOfAMappedFile`). |
| On a mount that cannot reach itself, the last page of any file that had shrunk gave SIGBUS for good. A container's mount is such once the host has unmounted it. The old test had come to use the private copy. | Fixed: it trusts the latest size that it has told the kernel (`TestAFileThatHasShrunkCanBeMappedOnAMountThatCannotReachItself`). If the kernel has ignored that answer, zeros can show, as in 5a6ff27. After only a lock the page still fails; a try at trusting there too still met SIGBUS. |
| On such a mount, `lseek` gave the old end after another mount's truncation and a write. | It now gives ESTALE once (`TestAMountThatCannotReachItselfSeeksToNoOldEnd`). |
| One run of the mix on such a mount stood still once for 3 s. | Not explained. It did not show again. |
| A release that ended in the background read its handle from a buffer that was in use again. | Fixed. It was found by reading, and has no test. |
| [An append and a copy wait for each other.](limits/bug-append-and-copy-wait-for-each-other.md) | Open. |

| Doubt | Weaker than in 5a6ff27? |
|---|---|
| That wait, and its ESTALE | Yes: no such error was documented. It replaces rare zeros. |
| ESTALE for a `pwrite` at the old end, if the caller cannot be traced | Yes, S46. It replaces a silent overwrite by `RWF_APPEND`. |
| A change waits for a mapped file's unreachable writer | Yes: Y2, B6 and S19 are [broken](fixed/bug-change-waits-for-a-mapped-files-writer.md), and P2 holds in return. |
| SIGBUS for a new mapping while too many files are open | Yes: its write-back used to wait. |
| A stalled overwrite in a container holds up saves for 3 s | In time only. It was cut after 1 s of silence. |
| A rollback misses a mapping that began without a session | No: it missed all. The new sentence in semantics.md now leaves this out. |
| A `flock` ends in the background | No, but `LOCK_NB` can be refused for as long as its last holder's write-backs take. |
| A writable mapping makes its file unfinished | No. It errs towards "not safe". |
| A mount that is silent for 30 s is aborted | No: S20 ends there, and the writers get errors. The comment that claimed a fence was wrong. |
| The ctime is the writer's | No: that was documented. |

**`same_call.go`**, by reading, can take one call for another. A call that ends in ENOTDIR, or crosses into another mount, leaves its step unused. The thread's next call must then have equal registers, and reach that node
with no lookup, as through `/proc/self/fd`. It gets a record that is at most a second old by the clocks. That was left as it is.

## A last reading

It covered [paths without leases](paths-without-leases.md), `yieldContendedLocked`, `size.expected`, `MayWaitForStore`, `frames/rewrites.go`, the copier's attributes and `untouchedBy`.

**Fixed.** A mount answers for a removed directory though its shard refuses, and a refusal has no record and no position. `LookupAfterStat` then found its `.snap`, and a deleted snapshot in that,
for a second by the clocks. The refusal now ends the record's time, and `unchangedSnapshot` needs a recent one (`TestAStepFromARemovedDirectoryAsksTheShard`).

**Left, and only read:**

- `MayWaitForStore` takes `Store.Changed` for the moment at which a store went down. A later change of that record, such as a maintenance, hides a member's earlier restart. A client that waits for the store may then be fenced. [Fixed since](fixed/bug-placement-restart-is-missed.md).
- `withinMaxAge` cannot tell a path from an `O_PATH` descriptor. Through that, a file that is gone shows its old attributes for a second by the clocks.
