# A refused write under O_SYNC lost the unsaved stores to a mapping that it had covered

**State** Open. It was filed as a limit, but a wait or an error may end it.

**Known issue** Lost data, by an unusual program: If a synchronous write fails, unsaved mapped writes to the same bytes can be lost. `msync` gives EIO.

**Kind** Wrong answers.

**Breaks** S6.

**Seen** By a reader of [a neighbouring fix](bug-write-back-saves-part-of-a-waiting-write.md), and then on a real mount, with ENOSPC and with EDQUOT. A program stored to a mapping, and wrote over that place under `O_SYNC`.
The write was refused. After `munmap` and `close` the file had neither the store nor the write, and no other call had failed.

**Cause** The kernel copies a cached write into its pages before the mount hears of it. The stores are then gone, and the mount rightly saves no byte of a refused write.

**Fix** Only the write itself can stand in for those stores. Before a refusal the mount drops the write's pages, and the kernel first writes back those that have stores. If it does, the write is accepted
as far as the file's end, with room as a write-back gets it, and returns that count (`Write.Insist`). It adds nothing to a quota.

A write whose caller is killed while it waits goes on in the same way. Giving it up would not free the caller, whose `close` waits in the kernel for the write-back of those pages.

Three kinds of write still fail over stores. Their write-back then reports the loss, with EIO from `msync`, `fsync` and `close` (`mapped.File.Cover`).
- One that [needs bytes which have been given up](fixed/bug-patch-of-lost-bytes-hides-lost-stores.md).
- The rest of a long write that finds even the margins gone. If it kept waiting it would cost a fence, and if it began anew a snapshot could hold half of it.
- One that finds the cluster full, and whose write-back does not come within 2 s, as when 128 others are waiting. The mount cannot tell that from a last page which the write itself keeps locked, and for that it would wait for ever.
  It tries such a write again as far as the file's end, which satisfies a quota. To give it the margins too would let writes that cover nothing use them up.

The kernel has destroyed the mapped writes before it asks, so only a write that goes past the pages could avoid this.

The mount never hears of a request that the kernel withdraws because its caller has been killed. By reading, the write-back then saves that write's bytes in place of the stores, unless the page is read again first.

**Test** `TestACachedWriteWithoutRoomLosesNoStoreThatItCovers` and `TestACachedWriteBeyondAQuotaLosesNoStoreThatItCovers` in `internal/lab/e2e` failed without the fix.
So did `TestACachedWriteThatIsKilledLosesNoStoreThatItCovers` and `TestARefusedWriteLosesNoStoreBehindOtherWriteBacks`. `TestAWriteIntoGivenUpBytesLosesNoStoreInSilence` demands the report.

**Cost** Such a write may return a short count, and may take the margins. A refusal takes 2 s longer if the kernel keeps the write's last page locked, and had read that page before.
So does the end of a killed caller's wait, for which S19 allows 1 s.

**Attack** A second reader stalled 200 write-backs of another file behind a paused mount. The refusal then came after 2 s, and the store was lost with no error from `close`. Hence the report, and that reader also let a killed write go on.
The report after the rest of a long write takes the same path, and has no test of its own. By reading, only one node of a file can be mapped, an append covers no store, and a short count names just the bytes that were logged.

A third reader looked for a false EIO on real mounts, and found none. The runs had 128 refusals by a quota among random stores, 379 beside a thread that stored to the same page, and 4 for lack of room with a store after each.
A killed append over a dirty page, with the metas paused, was tried again and appeared once. Its caller stayed until the metas came back, as did one whose write was not tried again. Over a clean page it left at once, and wrote nothing.
By reading, a write that gives EINTR has logged nothing, since the mount opens no handle of the client with `O_SYNC`. The report goes by bytes and the kernel by pages, so it can come when the page's stores lay elsewhere.
