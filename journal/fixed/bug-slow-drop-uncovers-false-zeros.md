# A write can uncover false zeros in a last page that takes over a second to drop

**State** Fixed.

**Found by** a developer (a model), by reading. It has been shown against the model of the kernel in `internal/mount/pagecache`, and not on a real mount.

**Needs** This mount has a file's last page, and another lengthens the file. Then a truncation or a cached write lengthens it here, and the drop of that page takes over 1 s, as when the mount is paused just then.
A mapping, a `sendfile` or a cached read gets zeros for the other mount's bytes, until the drop ends. By reading, so it can if a rise of the size waits over 100 ms for the end of a `setattr`.

**Cause** The change may itself be keeping the page locked, and nothing shows that. So [its wait ends by the clock](../page-cache.md). Failing it then is too late, since it is in the log.

**Fix** The change waits for as long as a reader could get the page. The mount finds that out by reading it through a cached handle of its own. A page that the write itself keeps locked has not been read, so nobody gets it.
A dirty page, whose drop a truncation holds up, is [lent under the lease](../no-page-without-the-lease.md), so no other mount's bytes belong in its padding.

Dropping the page before the change is logged was not built. It would fail a sound write whenever the kernel has evicted the page and the write has locked a new one.

**What stays** A thread that is preempted for over 100 ms after the answer to its `setattr` can still clear the last page late. No request shows when it has run, and a seek may have the inode's lock.
That is [the limit beside a truncation](../limits/bug-check-read-beside-truncate-gives-zeros.md). A mount that cannot reach itself still goes on by the clock.

**Cost** One open and one read by the mount, when a drop takes over 0.5 s.

**Test** `TestACachedWriteUncoversNoPaddingHoweverLongItsDropTakes` fails without the fix. `TestACachedWriteDoesNotWaitForAPageThatItKeepsLocked` has the other side.

**Second reader** A model agrees that both remainders are limits. The kernel clears the page after the last request, and a mount that cannot reach itself has no way to that page. The list of limits now names both.
