# A snapshot has a client's done marker without the mapped stores that came before it

**State** Partly fixed.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md makes an exception for stores that the kernel has not passed on.

**Needs** No fault. A program stores to a mapping, and writes another file before `msync`, `munmap` or `close`. The kernel keeps such pages for about 30 s. A local disk after a crash is no better.

**Seen** Every time, also in a snapshot that the same mount asks for.

**Cause** The mount hears of a store only at write-back (internal/mount/data.go:124), and nothing asks the kernel for it before a later write is committed. (Line numbers are those of 34e1abb.)

**Fix** Before a write, a truncation, a change of a name or an attribute, or a snapshot enters the log, the mount has the kernel write back the files that the caller's user has mapped, or all of them for root (`internal/mount/mappings.go`).
It opens each and calls `sync_file_range`, which drops no page. Root's mount tries `/proc/PID/map_files` first. If that fails or takes 2 ms, and on any other mount, it opens the file by [a secret name](bug-check-read-beside-overwrite-gives-zeros.md),
which needs no sight of the mapper. The change waits before it holds anything in the log. Waiting at the commit, as first proposed, would let two mounts wait for each other's leases.

Before Linux 6.16 that call does not wait for the mount's answers, and on 6.1 a snapshot had 133 of 1,000 stores. There the mount waits for the release of its own descriptor, which queues behind the write-backs, and then for those that it has read.
A later piece of a `write` does not wait, also where the mount only guesses that it is one, since the pause would cut that write.

What remains:
- A truncation by `truncate` or `ftruncate`, or a cached write, of a file that is itself mapped for writing, or is open with `O_RDWR` and has been in the kernel's pages. The kernel blocks that file's write-backs or pages until the answer, so two could wait for each other.
- Another user's later change. Otherwise any user could slow down all others with thousands of mappings.
- A file whose write lease another client keeps for more than 0.2 s. The change may have its directory locked, so waiting would let a paused client delay snapshots (P5).
- Where procfs does not help: a mount that has been detached or covered, a file that a user's mount may not read, and a secret name that takes 5 s. That happens while the top's shard is down, and to a change
  in the top if the kernel has dropped the directory of secrets. The mount [pins that](bug-mount-change-waits-for-the-top-that-it-has-locked.md), unless the top has been locked ever since the first mapping.
- Before Linux 6.16, stores whose write-backs the kernel holds back for another process's `fsync`, `close` or truncation of that file.
- The order among stores. The kernel does not record it, so no fix is possible for that.

**Test** "mapped stores precede later changes" in `TestMounts`, `internal/lab/e2e/mounts/mappers_test.go`, and `TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast`. Those of the order fail without their parts of the fix,
`TestManyStoresPrecedeAChange` only under `scripts/old-kernel`. The original reproducer passes unchanged.
`internal/lab/e2e/reproducers/testdata/mount-mapped-store-missing-before-done/run` now makes its marker by truncating a mapped file, and is expected to fail.

**Cost** While a user has files mapped for writing, each of that user's changes, and each of root's, opens them all and saves their dirty pages, one change at a time for each file. So a user who maps much can slow down root's changes on that mount.
A file that is open with `O_RDWR` and has been in the kernel's pages counts as mapped, and costs a few more requests for each change. Before Linux 6.6 any read of it does that.
Before 6.16 a change also waits while the kernel's queue of 128 background requests is stuck, even if the file has no stores. A mount without such files pays nothing.

**Known issue** A snapshot can have a later change without earlier stores to a mapping: if another mount writes the same file, if the change is another user's, or if it truncates a mapped file or writes one under `O_SYNC`. On a user's mount or in a container, also if the mount has been detached or the top directory's shard is down. Call `msync` before writing a `done` marker.

**Attack** A second reader found and fixed two things. Pages that a write under `O_SYNC` had filled were never read, so stores to them were not waited for ("so do stores to pages that were never read" in `TestMounts`).
And each waiting change blocked a thread of the mount, so that one user's 10,000 would have ended it (`TestChangesThatWaitForStoresTakeNoThreads`).
A mount that was killed while 300 changes waited ended at once, and all of them got an error. Renaming the mapped file, moving the mapping, and pages that an earlier reader had left did no harm.
Truncations, fences and a full cluster were only read: `sync_file_range` uses up the kernel's note of a failed write-back, but the client keeps its own.
A user who kept their own list of mappings locked delayed each of root's changes by 5 s for each mapped file, and the stores were left out. The secret name has ended that, unless the mount has been detached.
A third reader attacked that way, the wait of truncations and cached writes, and the wait on older kernels, and fixed three bugs: [a change waited for the top that it had locked](bug-mount-change-waits-for-the-top-that-it-has-locked.md),
[a wait for the top cut a write in half](bug-mount-wait-for-the-top-cuts-a-write.md), and [the wrong node was written back](bug-mount-writes-back-another-node.md).
After that, five processes mixed stores, truncations, `O_TRUNC`, `O_SYNC` writes and changes in the top, on root's mount, a user's and one in a pid namespace, for 50 s each, half of it beside another mount's.
Nothing hung, and none of 4,600 snapshots had half a write or a marker without its store. By reading, a change that is stuck takes a thread for its file, so 10,000 stuck changes beside as many mapped files could end the mount. That was not tried.
