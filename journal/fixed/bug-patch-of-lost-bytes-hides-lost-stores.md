# A write that was refused for given-up bytes lost the stores that it covered, in silence

**State** Fixed.

**Kind** Lost data, which was not yet confirmed. It breaks S6.

**Seen** By reading [the refusal of such writes](../bug-patch-of-lost-bytes-ends-the-session.md), and then on a real mount. A program stored to a mapping just before the lost bytes, and wrote from there into them under `O_SYNC`.
The write gave EIO. The file then had neither the store nor the write, and `munmap` and `close` succeeded.

**Cause** The kernel copies a cached write over the stores before the mount hears of it. The mount [looks for such stores](../bug-refused-write-loses-the-stores-it-covers.md) before a refusal, but did so only for ENOSPC and EDQUOT.

**Fix** It also looks before this refusal, and before ENFILE, which leaves the write-backs working too (`isRefusal` in `client/write.go`). If the second try fails as well, `msync`, `fsync` and `close` report the loss with EIO.

**Test** `TestAWriteIntoGivenUpBytesLosesNoStoreInSilence` in `internal/lab/e2e/lost_frame_test.go` failed without the fix. ENFILE takes the same path, and has no test.

**Cost** Such a refusal can take 2 s longer, as one by a quota can.

**Attack** A second reader saw the test fail without the fix. By reading, the second try asks about the lost bytes again, so it lets in no patch that could never be committed.
Going through the other errors of a write found one more with the same loss, [EFBIG](bug-write-beyond-the-largest-size-loses-stores.md). ENFILE was not run.
