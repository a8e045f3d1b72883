# A refused write under O_SYNC lost the unsaved stores to a mapping that it had covered

**State** Partly fixed.

**Kind** Wrong answers.

**Breaks** S6.

**Seen** By a reader of [a neighbouring fix](bug-write-back-saves-part-of-a-waiting-write.md), and then on a real mount, with ENOSPC and with EDQUOT. A program stored to a mapping, and wrote over that place under `O_SYNC`.
The write was refused. After `munmap` and `close` the file had neither the store nor the write, and no other call had failed.

**Cause** The kernel copies a cached write into its pages before the mount hears of it. The stores are then gone, and the mount rightly saves no byte of a refused write.

**Fix** Only the write itself can stand in for those stores. Before a refusal the mount drops the write's pages, and the kernel first writes back those that have stores. If it does, the write is accepted
as far as the file's end, with room as a write-back gets it, and returns that count (`Write.Insist`). It adds nothing to a quota.

A write whose caller is killed while it waits is still given up, since the wait must end (S19). So is the rest of a long write that finds even the margins gone, or it would cost a fence.
Finishing such a write after its answer would keep the stores, and was not built.

**Test** `TestACachedWriteWithoutRoomLosesNoStoreThatItCovers` and `TestACachedWriteBeyondAQuotaLosesNoStoreThatItCovers` in `internal/e2e` failed without the fix.
`TestACachedWriteThatIsKilledLosesNoStoreThatItCovers` is expected to fail.

**Cost** Such a write may return a short count, and may take the margins. A refusal takes 2 s longer if the kernel keeps the write's last page locked, and had read that page before.

**Known issue** If a program is killed while its write under `O_SYNC` (or `O_RDWR` before Linux 6.6) waits, stores through a mapping to those same bytes are lost unless they had been written back. Call `msync` before writing over them.

**Attack** None yet.
