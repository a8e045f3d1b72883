# Before Linux 6.16, a change can overtake a write-back that the kernel holds back

**State** Fixed.

**Found by** Reading (a model), as what is left of [a wider bug](bug-mount-mapped-store-missing-before-done.md). It was then seen on Linux 6.1: beside truncations that kept the size, the first snapshot lacked a store.

**Cause** A change has the kernel write its mount's mapped files back. Those kernels copy a page and call it written. During an `fsync`, a `close` or a truncation they send no copy,
and nothing that the mount can call waits for those without the inode's lock.

**Fix** A direct read looks for copies in its range, and only if there are some does it take the inode's lock and wait for them. So after its sync, the mount makes such a read of all pages,
into memory that cannot be written (`internal/mount/held_back.go`). That lock may belong to the very change that waits. But no copy is held back while the mount has any request with that lock other than a truncation, so it then only syncs again.
A removal, a rename and a link now note their files' locks before they wait.

| Option | Verdict |
|---|---|
| Read all pages if the file had a request under way during the sync | Not exact: a `close` holds copies back before it sends anything. And a page may have bytes of a cached write that the mount has yet to accept. |
| A marker after each sync | Every change would wait behind one stalled write. |
| The direct read alone | From Linux 6.6 on it starts write-backs itself, so beside a busy mapping it always needs the lock. |
| **The direct read, unless a request shows that nothing is held back** | Chosen. |

Two more ways were found by reading. From 6.5 on, `cachestat` calls a page clean whose copy is held back, so a truncation now reads those too.
And a mount that cannot reach itself can only drop pages, which waits for no earlier copy. On such a kernel it now gives EIO or SIGBUS for the pages of a file that is open for reading and writing.

**Test** `TestAChangeFollowsWriteBacksThatTheKernelHoldsBack` fails without the fix only on such a kernel, so `scripts/old-kernel` runs it. Its case of syncs passed there without the fix too.
`REALMFS_TEST_OLD_KERNEL` now takes these paths on any kernel, as `TestAnOldKernelGetsNoWritablePageFromAMountThatCannotReachItself` needs.

**Cost** None from Linux 6.16 on. Before, each change opens each mapped file a second time. It can wait behind a stalled write to a mapped file that goes on getting stores.
