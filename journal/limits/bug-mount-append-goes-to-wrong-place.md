# RWF_APPEND overwrote another mount's bytes, RWF_NOAPPEND appended, and O_APPEND gives a false offset

**State** A limit.

**Known issue** Wrong answer, by plain use: After another mount has appended, the offset after an `O_APPEND` write is too small.

**Seen** `first second ` became `first THIRD  `. A write at 0 went to the end. The offset after an append was 12, in a file of 19 bytes.

**Cause** FUSE does not pass on the flags of one call. The kernel turns an append into a write at its own idea of the end, and sets the offset from that.

**Fix** When a write may be at the kernel's end and is not at the true one, the mount looks in procfs for the flags of its caller's `pwritev2` (`internal/mount/append.go`). That takes a caller that it may trace.
It knows the call of a 32-bit program too.

Otherwise such an append is the very request that a `pwrite` at the old end makes. If it would cover another mount's bytes other than zeros, it gets ESTALE, and the kernel is given the true size, so that a second try is right either way.
Programs that write adjoining ranges cover only zeros. A write at offset 0, or through a descriptor that found the file empty, was at first never refused, since two machines that save the same frame do that.
The first version spared only `O_TRUNC`. `realmfs torture` (seed 3601) then showed three writers in a container that got ESTALE for the second half of a frame which they had created, after another mount had rendered it again.

The offset cannot be mended. The answer to a write
has no field for the offset. The kernel's size could be kept right only if every write waited for all other mounts that have the file open, paused ones too.

**No fix is left.** Both of the kernel's write paths begin with `generic_write_checks`, which sets an append's position to the kernel's size, and neither asks for attributes first. (With the write-back cache one does,
but then the kernel takes no size from an answer at all.) `fuse_write_flags` passes on the descriptor's flags, and of the call's only those for syncing. The position then moves by the count in the answer, and a count above the request's is EIO.
An answer cannot make the kernel start again: errors from 512 on, such as ERESTARTSYS, are refused, and a count of 0 reaches the program. Pushing sizes on a timer only narrows the gap, since the other append can come just before.
The flags of an io_uring or `io_submit` request lie in the caller's memory, which it may reuse once they are submitted, and nothing ties a request of FUSE to one of them.

**Test** `TestAWriteAppendsAsItsOwnFlagsSay` in `internal/lab/e2e/mounts/stores_test.go`. It fails without the fix, and so does its case "from a 32-bit program". `TestOnlyTheFirstAppendAfterAnotherMountsHasAnOldOffset` pins what is safe.
`TestWritesInAContainer` has the refusal. The reproducer still says "WRONG", for the offset alone.

**Cost** Procfs is read only after the size has changed by something other than this mount's writes. A `pwrite` exactly at the old end, over bytes that another mount has just put there, can get ESTALE once if the mount cannot trace its caller.

**Attack** A second reader found that one append by another mount left the offset wrong after every later append too, since the kernel's size never caught up. The mount now pushes the size during an append that lands further on,
so only that one call's offset is wrong ("a later append has the right offset" in `TestAWriteAppendsAsItsOwnFlagsSay` fails without that). That one cannot be mended: the kernel fixes the position before it sends any request, adds the count
in the answer, and turns a count above what it sent into EIO. An error instead would fail most appends to a shared log, whose bytes go to the right place. Writes by `io_submit` were tried too, and do not wait on the look in procfs.
A further reader checked `fuse_write_flags` and the direct write's `generic_write_checks` against the kernel's source. The reproducer says what it did.

**The exception has gone** A descriptor that found the file empty was spared the error by choice, and its `RWF_APPEND` then overwrote confirmed bytes. It is now treated like any other.
A mount in a container looks for a plain write or a `sendfile` in the host's procfs before it refuses one, so two saves of one frame still succeed there. Without that procfs, or on a user's mount that may not trace,
or through io_uring, one of two saves that overlap can get ESTALE. The two requests are the same, and an error is better than a loss.

A second hole was found by reading. If a `stat`, an open or a lock raised the kernel's size after an append had taken its offset, the append was no longer at the end that the mount knew, and passed.
With its source stalled by userfaultfd, `first second ` lost five bytes. The former end now stays suspect until a marker, or another request, has had the inode's lock (`internal/mount/append_end.go`).
That costs one marker each time another mount lengthens a file that is open here for writing without `O_APPEND`. Leaving it suspect until the next write would need no marker, but SQLite writes there after each lock.

| Weighed, and not built | Why not |
|---|---|
| Giving the kernel a false size while another mount has the lease, so that appends stand out | Any `stat` puts the true one back, and the rules for pages rest on it. |
| Taking one byte, and seeing where the program sends the rest | It cuts a write in two, and many programs take a short count for an error. |
| Sparing only `O_TRUNC` | It is the same loss, only rarer. |

"nor in a file that was empty when it was opened" and "nor beside a stat" in `TestWritesInAContainer` fail without this.

**A second reader found a third hole.** The mount took the kernel's size to have risen with every piece, also one that it refused. Under `O_SYNC` the kernel learns the true size only after the refusal,
so an append that was repeated at once had the old offset, was no longer at the end that the mount knew, and turned `theirs ` into `ours s `. A piece that fails for any reason, or is cut short, now leaves that size as it was.

The refusal is now EINTR, and not ESTALE. It means "nothing was done, call again", and most languages' libraries do so. A requeued task that saves a frame beside its first run therefore succeeds on any mount, unless it writes with C's `stdio`.
Both cases of `TestWritesInAContainerWithoutTheHostsProcfs` are for this.

**Zeros are no longer spared.** An unseen `RWF_APPEND` overwrote another mount's confirmed bytes if they were all zeros, which the mount took for a gap. An independent check (a model) had refused to call that a limit.
The first fix refused every such write. That gave EINTR to programs that fill adjoining ranges, and C's `stdio` does not repeat it. Sparing only holes would not do either, since a gap within a MiB is stored as zeros are.
So from format level 3 on, an inode notes where its last gap has ended (`gap_end`, `client/gaps.go`), and only zeros below that are spared. At level 2 all still are. A mount of an older release notes no gaps, so a write into one of those can get EINTR.
"nor any that are zeros" in `TestWritesInAContainer` fails without this, and "adjoining ranges need no second try" fails with the first fix. [An append after a truncation, or into a gap](../fixed/bug-unseen-append-after-a-truncation.md), has since made the mount refuse those writes after all.

**Why the rest is a limit** The offset is set by the kernel, as shown above.
