# An asynchronous read at a file's old end finds nothing, though another mount has lengthened it

**State** A limit.

**Known issue** Wrong answer, by one fault: While a mount is paused or cut off, a read by io_uring stops at a file's old end.

**Seen** On Linux 7.3, `io_submit` still gave 0 bytes 30 s after the other mount's close. By the kernel's code, io_uring does the same.

**Cause** For a direct handle, the kernel answers an asynchronous read at or beyond its own size without asking. Read-only handles became direct with the fix of
[the read of a file that is saved again](../bug-check-read-beside-overwrite-gives-zeros.md), so for them this is new.

**Fix** No request reaches the mount, so twice a second it asks each shard for the sizes of all its open files there, 256 in a call (`Glance`, `internal/mount/growth.go`).
It asks properly about those that have grown, and pushes their sizes. The shard keeps nothing between two calls, so a lost answer, a new leader or a file that has just been opened needs no rule.

FUSE allows nothing but pushing. `fuse_direct_IO` returns 0 at or beyond the kernel's size before it makes any request, and the attributes' age plays no part. A size that is too great on purpose would give
`sendfile` zeros. A cached handle does ask, but has [the zeros](../bug-check-read-beside-overwrite-gives-zeros.md) that direct reads ended.

| Tried or weighed | Result |
|---|---|
| A `Stat` of every open file in every round | 33 µs for each, which is 26 cores at the shards' leaders for 4,000 mounts with 100 files each. Not kept. |
| That only for processes with a ring of `io_setup` or io_uring, and four other files in turn | It was the first fix. In a container, and for a descriptor that was passed on, an end was late by a second for every eight open files. It is gone, with its looks in procfs. |
| A push from the shard | Not built. It needs a list of each file's readers, and a way to make up for each lost message and each new leader. It would save the cost below, and put no further answer right. |

**What no fix can reach.** A mount that is paused, or cannot reach a file's shard, learns no size. An ordinary read then waits, but this one is ended by the kernel, which does not ask.

**Judgement:** direct reads stay. The old bug gave wrong bytes to ordinary reads. What is left of this one gives an old end, to few programs, and any `stat` of the file ends it.

**Test** `TestAnAsynchronousReadSeesAFileGrow`, `TestAnAsynchronousReadSeesAFileGrowInAContainer` and `TestAnAsynchronousReadSeesManyFilesGrowInAContainer` in `internal/lab/e2e/mounts/async_test.go`.
The last fails if the files take turns. So did its marked predecessor, which passes now with 1 s in place of its 2 s. No test uses io_uring. `TestAGlanceShowsNoHiddenFile` is in `internal/lab/hostile`.
`TestAnAsynchronousReadWaitsForAMountThatIsPaused` in `internal/lab/e2e/mounts/known_test.go` is expected to fail.

**Cost** Wire 7. A mount makes two calls a second to each shard at which it has live files open for reading, read leases or not. On an overloaded machine, a meta used 2.1% of a core with one such file, 2.2% with 500 and 7.3% with 5,000.
That is 5 µs for each file and round, or about four cores in all for 4,000 mounts with 100 files each, besides the calls themselves. A file that keeps growing costs each of its readers' mounts two `Stat`s a second.
By the budget's figures, about 20,000 open files on one meta use up a machine's share of time there. While others save, its calls are then slowed, but not refused, and its heartbeats have their own share.

**Limit** While a mount is paused or cannot reach the metas, the kernel ends a read by io_uring or `io_submit` at a file's old end without asking, where `read` would wait. It gives no wrong byte. Call `fstat` before reading at the end.

**Attack** This is about the first fix, which a second reader made. A third read it, and found no wrong answer that it adds. The processes are looked at in turn, so one whose memory map stays locked delays the others' sizes. That was not run.
A fourth read the turns and found nothing. A read by io_uring saw the growth after 350 to 500 ms in four runs, one of them on a user's mount.
A fifth attacked the call for many files, and found [that its climbs were not charged](../fixed/bug-glance-at-deep-files-is-undercharged.md), which is fixed.
Run: 600 files had their new ends 1.4 s after the last save, at a load of over 100. A mount with 600 open files followed their owners 0.4 s after a pause of 50 s.
With the meta paused, a mount ended 5 s after SIGTERM, with 300 open files as with none.
Read: the call judges files as `Stat` does, and the session in its header is checked. Files in snapshots have no direct handles, so they are not asked about. A round ends after a second, so rounds don't pile up in an outage.
An answer from a deposed leader tells the router no more than its own probe would. Neither 4,000 mounts nor a paced mount was run.

**Since then** Handles stay direct, since [an inode for each version](../page-cache.md) cannot keep the promises, and cached handles share the race of the last page. For a direct handle no request comes, so the mount can neither wait nor give an error. `TestAnAsynchronousReadOnAPausedMountIsAtWorstLate` has replaced the marked test. The poll is now in `internal/mount/poll.go`.
