# A snapshot has a client's done marker without the mapped stores that came before it

**State** Fixed.

**The last fix** A truncation reads its file's pages out of the kernel, and saves them before it is logged (`internal/mount/mapped_truncation.go`). That is one rule for every kind of truncation.
The ESTALE for calls by path, the wait in untraced lookups and the marker after `ftruncate`, of which this file tells, are gone. A change that meets another's blocked file now has the rest of that file saved too.

| Option for truncations | Verdict |
|---|---|
| Commit it together with the write-backs that follow its answer | It was so. A commit has a bounded size, and no write-back follows if the size stays. |
| Log it after its answer | A quota could then refuse what has been accepted. |
| `FUSE_NOTIFY_RETRIEVE` | It also gives pages that are yet to be filled. |
| A mapping of the mount's own, and `mincore` | Its `munmap` waits for the write-backs that the truncation holds up. |
| **`pread` through a cached handle of the mount's own, whose fills fail** | Chosen. `cachestat` spares it the clean pages. Before Linux 6.5 it reads each page that has come in since the last resize. |

A mount that cannot reach or read the file fails such a truncation with EIO. `TestATruncationThatKeepsTheSizeFollowsMappedWritesToItsOwnFile`, `TestATruncationFollowsManyMappedWritesToItsOwnFile` and
`TestAnUntracedTruncationThroughProcfsFollowsMappedWritesToItsOwnFile` fail without the fix. The case of kernels before 6.16 is [a bug of its own](bug-held-back-write-back-is-overtaken.md).

**Kind** Broken promise.

**Promise** P2. docs/semantics.md makes an exception for stores that the kernel has not passed on.

**Needs** No fault. A program stores to a mapping, and writes another file before `msync`, `munmap` or `close`. The kernel keeps such pages for about 30 s. A local disk after a crash is no better.

**Seen** Every time, also in a snapshot that the same mount asks for.

**Cause** The mount hears of a store only at write-back (internal/mount/data.go:124), and nothing asks the kernel for it before a later write is committed. (Line numbers are those of 34e1abb.)

**Fix** Before a write, a truncation, a change of a name or an attribute, or a snapshot enters the log, the mount has the kernel write back the files that the caller's user has mapped, or all of them for root (`internal/mount/mappings.go`).
It opens each and calls `sync_file_range`, which drops no page. Where it cannot open one, it [drops its pages](../mapped-writers.md). The change waits before it holds anything in the log. Waiting at the commit, as first proposed, would let two mounts wait for each other's leases.

Before Linux 6.16 that call does not wait for the mount's answers, and on 6.1 a snapshot had 133 of 1,000 stores. There the mount waits for the release of its own descriptor, which queues behind the write-backs, and then for those that it has read.
A later piece of a `write` does not wait, also where the mount only guesses that it is one, since the pause would cut that write.

A change waits for another client's lease on a mapped file, however long that takes. It once gave up after 0.2 s, because it may have its directory locked, and a snapshot by a path through that directory
on the same mount may then wait too. But a fault may cost time, and not a right answer. A snapshot itself still gives up, and then lacks only unconfirmed writes.

Other users' changes [now wait too](bug-limit-done-without-other-users-mapped-write.md). What that left:
- A truncation does not follow the mapped writes to its own file if it is by a path in procfs and cannot be traced, if it is by descriptor and keeps the size, or if those writes are so many that the log must be cut among them.
  It does follow those to other files, except that of two such changes at once, the later does not wait for the earlier one's file.
- Before Linux 6.16, writes whose write-backs the kernel holds back for another process's `fsync`, `close` or truncation of that file.
- The order among mapped writes. The kernel does not record it.

**Test** "mapped stores precede later changes" in `TestMounts`, `internal/lab/e2e/mounts/mappers_test.go`, and `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast`. Those of the order fail without their parts of the fix,
`TestManyStoresPrecedeAChange` only under `scripts/old-kernel`. The original reproducer passes unchanged.
`mapped_order_test.go` has the truncation of a mapped file, and the wait for another writer. Both fail without their fixes. The second also found that a snapshot waited for a paused writer
of whom its mount had not yet heard.

**Cost** While a user has files mapped for writing, each of that user's changes, and each of root's, opens them all and saves their dirty pages, one change at a time for each file. So a user who maps much can slow down root's changes on that mount.
A file that is open with `O_RDWR` and has been in the kernel's pages counts as mapped, and costs a few more requests for each change. Before Linux 6.6 any read of it does that.
Before 6.16 a change also waits while the kernel's queue of 128 background requests is stuck, even if the file has no stores. A mount without such files pays nothing.

**Attack** A second reader found and fixed two things. Pages that a write under `O_SYNC` had filled were never read, so stores to them were not waited for ("so do stores to pages that were never read" in `TestMounts`).
And each waiting change blocked a thread of the mount, so that one user's 10,000 would have ended it (`TestChangesThatWaitForStoresTakeNoThreads`).
A mount that was killed while 300 changes waited ended at once, and all of them got an error. Renaming the mapped file, moving the mapping, and pages that an earlier reader had left did no harm.
Truncations, fences and a full cluster were only read: `sync_file_range` uses up the kernel's note of a failed write-back, but the client keeps its own.
A user who kept their own list of mappings locked delayed each of root's changes by 5 s for each mapped file, and the stores were left out. The secret name has ended that, unless the mount has been detached.
A third reader attacked that way, the wait of truncations and cached writes, and the wait on older kernels, and fixed three bugs: [a change waited for the top that it had locked](bug-mount-change-waits-for-the-top-that-it-has-locked.md),
[a wait for the top cut a write in half](bug-mount-wait-for-the-top-cuts-a-write.md), and [the wrong node was written back](bug-mount-writes-back-another-node.md).
After that, five processes mixed stores, truncations, `O_TRUNC`, `O_SYNC` writes and changes in the top, on root's mount, a user's and one in a pid namespace, for 50 s each, half of it beside another mount's.
Nothing hung, and none of 4,600 snapshots had half a write or a marker without its store. By reading, a change that is stuck took a thread for its file, so 10,000 stuck changes beside as many mapped files could have ended the mount.
At most 2,048 files are now synced at once (`TestManyWaitsTogetherTakeABoundedNumberOfThreads`). Beyond that, a snapshot through that mount waits its turn too.

A cached write now follows the mapped writes to its own file too (`TestASynchronousWriteFollowsMappedWritesToItsOwnFile`). The kernel holds up only the piece's own pages, so the mount syncs those around them,
at the cost of one more open for each piece. For a truncation, `FUSE_NOTIFY_RETRIEVE` was weighed and not built: a page that is still being filled could pass for a written one.

**Truncations** The kernel blocks a file's write-backs until the answer. So a call by path gets ESTALE, and waits for them during its second walk. One by descriptor is committed only after a marker,
since the kernel writes the pages back before it unlocks the file (`internal/mount/mapped_truncation.go`). Other commits wait that long.
`TestATruncationFollowsMappedWritesToItsOwnFile` has both. It used to demand that a snapshot had the store after an `ftruncate` that nothing had confirmed. It now demands that after a `truncate`, and that no size is ever seen without its store.

A call that cannot be traced is not sent back. Its lookup of the file waits for the write-backs instead, and so does that of any other such call, even a `stat` (`TestAnUnseenTruncationByPathFollowsMappedWritesToItsOwnFile`).
A lookup does not wait for a silent mount's lease, nor on a mount that cannot reach itself.
Nor does it wait for room: an independent tester (a model) found that `ls -l` then hung on a full cluster (`TestAnUnseenStatWaitsForNoRoom`).

An independent tester (a model) checked 90 truncations, and found [one more way](bug-fix2-truncate-skips-stores-after-an-estale.md).
