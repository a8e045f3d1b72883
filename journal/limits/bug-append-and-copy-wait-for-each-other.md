# An append and a copy of a shortened file wait for each other

**State** A limit.

**Kind** Hangs and crashes.

**Seen** With no fault, by [a second reader](../reading-the-new-mount.md). A log was emptied five times a second, beside an appender and a copier that used `sendfile`. In three of six settings both stood still for 4.3 s,
and in two of those the copy got ESTALE. 5a6ff27 took 0.33 s at worst, with no error. It [can give zeros](../fixed/bug-mount-write-uncovers-false-zeros.md) there, and gave none in these 1,445 copies.

**Cause** It is [the price](../page-cache.md) of giving no false zeros. The append waits in the kernel for the last page, whose read waits for the append's end. The read fails after 2 s, and the kernel tries it twice.
By reading, the kernel's old end and the true one must lie in the same page, so emptying a large log is spared.

**Fix** A shorter limit would end the wait sooner, but would also fail reads whose appender is merely slow to run.

**Test** `TestAnAppendAndACopyOfAnEmptiedLogDoNotWaitForEachOther` fails with ESTALE without the fix below. `TestAFillFailsIfSuchAnAppendDoesNotEnd` pins the rest.

**Why the rest is a limit** For `O_TRUNC` the root was that the kernel truncates without the inode's lock, so an append kept its old place. The mount now takes that lock itself, and lowers the size before it lets go (`internal/mount/truncating_open.go`).
Another mount's truncation cannot take the lock without waiting for paused mounts. The kernel raises its size to the append's old end after any answer but an error, and may drop the last page first. A reader of that page can then get only an error or false zeros.
