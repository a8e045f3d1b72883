# A mapping can show an append that has stalled in place of another mount's bytes, for an instant

**State** Fixed.

**Found by** a developer (a model), as what is left of [a wider bug](bug-append-shows-at-a-former-end.md).

**Needs** An append through the kernel's pages, as under `O_SYNC`, stalls for over 1 s before it has copied all of its bytes. Meanwhile this mount learns of another mount's append, and a mapping, a `sendfile` or a cached read takes those bytes just as the copy goes on.

**Cause** The kernel copies first, and tells the mount afterwards. The pages are dropped as soon as the request comes.

**Fix** The size does not rise while procfs shows an append that waits for a page, or has sent only a part, however long that stalls. Whoever needs the new size waits. A lookup does not, nor does a `stat` of a file that nobody has open for reading: the first version hung `TestAnAppendStaysInOnePiece` by that.
Waiting for the inode's lock whoever has it would deadlock a seek, which has that lock itself, and a plain write that needs the page of a waiting fault. A first version waited for any thread that was in an append. That deadlocked `TestNoCallIsJudgedByOldPermissions`, where a `touch` had the lock and asked for the size, and the append queued behind it.
Direct handles [would cut such appends](../one-inode-for-an-open-file.md).

**What stays** If the mount cannot trace the append, as under io_uring or Yama, the size rises after 1 s as before. Before its first request, nothing else tells an append from those other holders of the lock.

**Cost** A search of all threads for each second of such a stall. A fault that needs the new size and has the append's page [fails after 2 s](../size-before-the-page.md).

**Test** None shows what stays. `TestAMappingShowsNoStalledAppendAtAFormerEnd` fails without the fix, under `O_APPEND` and `RWF_APPEND`. `TestASeekBesideSynchronousAppendsFollowsAnotherMountsAppend` has the seek.

**Second reader** A model first agreed that what stays is a limit, and has withdrawn that. The same rise [loses a store](bug-stalled-append-covers-a-store.md), and has been seen on root's mount too.
The size need not rise by the clock. Whoever needs it could get an error, while the file has a cached appender and the lock's holder is unknown. That is a clear error, and has not been tried.

## How it ended

[An appending handle is direct](../appends-past-the-pages.md). For any other, the kernel itself shows whether a cached write is lengthening the file, traced or not, and the rise waits for that with no limit.

**Test** `TestTheSizeDoesNotRiseUnderAnUntracedCachedAppend`, and `TestAnUntracedSeekOfACachedHandleFindsAnotherMountsAppend` for the seek.
