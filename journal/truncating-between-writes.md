# A truncation waits for a gap between writes

## The problem

The kernel sends a long `write` in pieces, and keeps the inode locked throughout. The client relied on that lock: any truncation ended the file's split writes.
But [an open with `O_TRUNC`](fixed/bug-mount-truncating-open-tears-a-write.md) takes no lock, and [a truncation by path](fixed/bug-mount-truncate-by-path-tears-a-waiting-write.md) may lock another node of the file.
So may one through `/proc/self/fd` of a retired node, or a create that finds its name taken.

## The options (reasoned, but for the last)

| Option | Verdict |
|---|---|
| Take the kernel's lock if the file has a writer | A writer can come while the truncation waits for its lease. The race is only narrower. |
| Always take it, on every node of the file | Each `O_TRUNC` would cost three lookups, a marker and a thread. A mount that cannot reach itself has no such lock. |
| Give up `FUSE_ATOMIC_O_TRUNC` | The kernel would lock, but each overwrite would take one more request, and stand-ins would be as before. |
| Send a truncation of a stand-in back | It has one more try, and a descriptor has none. It mends one route of four. |
| **A condition of admission** | Chosen (`client/internal/save/between_writes.go`). Every route passes there, under the lock that the log has too. |

The log already knows which writes may continue, since no commit may divide one. A truncation or a punch now asks for their runs to be ended by a marker, and waits.
An `ftruncate` finds its run ended by its own request, and waits for nothing. Another client's truncation needs the lease, which stayed until the write's end already.

- **Starvation.** A busy writer's next call would be logged before the truncation had woken. So a new call waits while a truncation does (`TestABusyWriterDoesNotStarveATruncation`).
- **No time limit.** A cut or a recall gives up on a write whose source has stalled. A truncation does not, as on ext4, and its caller can be killed.
- **A create holds its directory's lock.** If it finds a file that is open on this mount, and would truncate that, it now starts again as a plain open.
- **Write-backs** that may have the first bytes of a cached write do not count. The pieces bring all of those bytes again.

The mount still takes the kernel's lock beside an appender, for the sake of the kernel's idea of the end.

## What it costs

A write tests one counter more. A truncation looks through the session's split writes, as it did to end them. No call to a server is added.
In the library, a truncation through another handle now waits for a write with `More`, for its `Patience` at most if it has no `Call`.

## What is left

A write that has been [cut after 15 s](bug-mount-write-cut-in-half.md), because another client wanted its file, no longer keeps anybody out.
