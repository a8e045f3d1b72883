# A write that was refused for passing the largest size lost the stores that it covered, in silence

**State** Fixed.

**Kind** Lost data, which was not yet confirmed. It breaks S6.

**Seen** By reading [a neighbouring fix](bug-patch-of-lost-bytes-hides-lost-stores.md), and then on a real mount. A program stored to the last byte of a sparse file of 1 PiB, and wrote from there on under `O_SYNC`.
The write gave EFBIG. The file then had neither the store nor the write, and `munmap` and `close` succeeded.

**Cause** The size was checked only after the mount's chance to [look for covered stores](../bug-refused-write-loses-the-stores-it-covers.md).

**Fix** For a cached write it is checked before (`File.write` in `client/write.go`). A write that covers stores is then taken as far as the file's end, and returns that count.

**Test** `TestAWriteBeyondTheLargestSizeLosesNoStore` in `internal/lab/e2e/lost_frame_test.go` failed without the fix.

**Cost** Such a refusal can take 2 s longer, as one by a quota can.

**Attack** A second reader read `File.write`, `insistLocked` and the mount's `write`, ran nothing, and found no fault. Only cached writes reach the early check, and `isRefusal` has no other caller.
A write that covers no store still gets EFBIG. One that is cut ends within the file, and passes the later check.
