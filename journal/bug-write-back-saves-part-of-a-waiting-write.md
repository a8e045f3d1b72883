# On a full cluster, a snapshot held one page of a write that was waiting for room

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Wrong answer, by an unusual program: A snapshot can hold one page of a stalled synchronous write that covers mapped writes.

**Kind** Wrong answers.

**Breaks** S5.

**Seen** By reading [the fix that let write-backs pass such a write](fixed/bug-check-full-cluster-holds-up-deleting.md), and then on a real mount. A program stored to a mapping, and then wrote 256 KiB over that place under `O_SYNC`.
A snapshot during the write's wait had 4,096 of its bytes, in three runs of three. They would also have stayed if the write had ended in ENOSPC.

**Cause** The kernel copies a cached write into its pages before the mount hears of it. The write-back of a page that had been stored to carried those bytes, and the mount took them for stores.

**Fix** Only a direct write lets write-backs pass. A cached one holds them back, as it did before.
A write-back can still come between the kernel's copy and the mount's taking up the request. That is older. The mount has not yet heard of the write, so it takes those bytes for stores.
One fix was built for that, and undone. Under `O_SYNC`, a handle was made direct if it could read too, or if its file might have stores, so that the kernel copies nothing into pages. The marked test passed.
But no fsync marks the end of a direct write, so each piece is confirmed alone. A snapshot during a stalled write of 4 MiB under `O_RDWR|O_SYNC` then held 2,080,768 bytes of it, where it had held none.
That needs no mapping, so it is worse. Nor could it help before Linux 6.6, where a direct handle cannot be mapped.
Two more were only reasoned through. Holding back the direct pieces would let the kernel report them as written under `O_SYNC`, unsaved, if the mount then died (see `pieceOf`).
Choosing by whether the file is mapped comes too late, since a handle is made direct when it is opened.

Now a write-back beside a cached writer joins that file's [run](marker.md), and is committed only after a marker. The kernel holds the inode's lock while it copies, so the marker follows the whole write.
Two ways out remain. The write-back cannot be left out of a commit, so a stall of 3 s cuts the write. And `msync` holds the same lock while it writes back, so a full stretch is cut without the marker, or each 16 MiB would wait 3 s.

**Test** `TestWritesInAContainer` has a short stall. `TestAWriteBackSavesNoPartOfAWriteThatWaitsForRoom` in `internal/lab/e2e`, which fails without the fix.
If the write's source stalls after one page for good, a snapshot holds that page.

**Cost** The delay of the other bug was back for cached writes, until they were given room as the write-back would be.

**What is left** If a write under `O_SYNC` (or `O_RDWR` before Linux 6.6) covers a page with unsaved mapped writes, and its source stalls for 3 s or 16 MiB are waiting to be committed, a snapshot during the call can hold that page without the rest of the write. Call `msync` before such a write.

**Attack** A third reader followed the write to its refusal, and showed on a real mount that [the stores which it had covered were then lost](bug-refused-write-loses-the-stores-it-covers.md). That is older than this fix.
No other way was found for a write-back to pass a cached write: the write holds every node of its file.

**Why the rest is a limit** The page has both the mapped writes and the start of the other write, and nothing tells them apart. A snapshot that must have the first can only wait for the stalled source, without end, or take both.
