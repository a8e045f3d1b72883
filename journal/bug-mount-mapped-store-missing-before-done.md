# A snapshot has a client's done marker without the mapped stores that came before it

**State** Partly fixed.

**Kind** Broken promise.

**Promise** P2. docs/semantics.md makes an exception for stores that the kernel has not passed on.

**Needs** No fault. A program stores to a mapping, and writes another file before `msync`, `munmap` or `close`. The kernel keeps such pages for about 30 s. A local disk after a crash is no better.

**Seen** Every time, also in a snapshot that the same mount asks for.

**Cause** The mount hears of a store only at write-back (internal/mount/data.go:124), and nothing asks the kernel for it before a later write is committed. (Line numbers are those of 34e1abb.)

**Fix** Before a direct write, a change of a name or an attribute, or a snapshot enters the log, the mount has the kernel write back the files that the caller's user has mapped, or all of them for root (`internal/mount/stores.go`).
It opens each through `/proc/PID/map_files` and calls `sync_file_range`, which drops no page. The change waits before it holds anything in the log. Waiting at the commit, as first proposed, would let two mounts wait for each other's leases.

What remains:
- A user's mount, and a mapper in another pid namespace. Nothing else gives the mount a descriptor. Dropping the pages loses pinned ones, and `NOTIFY_RETRIEVE` also returns pages that are only half filled.
- A truncation, also by `O_TRUNC` of an existing file, and a write under `O_SYNC`. The kernel blocks that file's write-backs until they are answered, so two of them could wait for each other.
- Another user's later change. Otherwise any user could slow down all others with thousands of mappings.
- A file whose write lease another client keeps for more than 0.2 s. The change may have its directory locked, so waiting would let a paused client delay snapshots (P5).
- A child that has inherited the mapping from a parent that has ended, and reads no page itself. Kernels before 6.16, where `sync_file_range` does not wait for the mount's answer.
- The order among stores. The kernel does not record it, so no fix is possible for that.

**Test** "mapped stores precede later changes" in `TestMounts`. The original reproducer passes unchanged. `internal/e2e/reproducers/testdata/mount-mapped-store-missing-before-done/run` now makes its marker by a truncation, and is expected to fail.

**Cost** While a user has files mapped for writing, each of that user's changes, and each of root's, opens them all and saves their dirty pages, one change at a time for each file. So a user who maps much can slow down root's changes on that mount. A mount without such mappings pays nothing.

**Known issue** A snapshot can have a later change without earlier stores to a mapping: on a user's mount, from another pid namespace, if another mount writes the same file, or if the change is a truncation, a write under `O_SYNC` or another user's. Call `msync` before writing a `done` marker. A user who keeps the list of their mappings locked can delay each of root's changes on that mount by 5 s for each mapped file; end that process.

**Attack** A second reader found and fixed two things. Pages that a write under `O_SYNC` had filled were never read, so stores to them were not waited for ("so do stores to pages that were never read" in `TestMounts`).
And each waiting change blocked a thread of the mount, so that one user's 10,000 would have ended it (`TestChangesThatWaitForStoresTakeNoThreads`).
A mount that was killed while 300 changes waited ended at once, and all of them got an error. Renaming the mapped file, moving the mapping, and pages that an earlier reader had left did no harm.
Truncations, fences and a full cluster were only read: `sync_file_range` uses up the kernel's note of a failed write-back, but the client keeps its own.
By the code, a user who keeps their own list of mappings locked delays each of root's changes by 5 s for each mapped file. That remains, and has no test: to wait less would leave out the stores of a process that is only slow.
