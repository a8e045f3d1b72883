# After a chown, an append beside a stalled truncation held up its whole directory

**State** Fixed.

**Found by** CI, where `TestAReaderGetsNewPermissionsBesideAStalledTruncation` failed under the race detector. With its `chown` delayed by up to 3 ms at random, it failed in each of ten batches of twelve.

**Seen** A truncation waited for a paused mount, and a third mount gave the file another owner or group. A `>>` then kept the directory locked until the truncation ended, so reads and saves there waited too (P5).

**Cause** A lookup that finds a new owner waits until the kernel has taken it, and the kernel takes nothing during a truncation. An open's second walk gets the usual node, and with `O_CREAT` it holds the directory's lock if another walk has just dropped the name.

**Fix** A writer waits in its first open, which holds no lock, as hidden ones did already. [Some lookups still wait](../bug-open-waits-for-a-stalled-truncation-after-a-chmod.md).

**Tried** Letting an open's lookup leave the hand-over to the kernel's next request. That is unsafe for `O_CREAT` in a sticky directory, and a new cluster's top is one. Beside the fix it changed no test's result, so it was taken out.

**Test** `TestAppendersThatAwaitANewOwnerHoldUpNoDirectory`. The test that had failed is unchanged, and with the same random delay it passed 96 of 96.

**Cost** None: such a writer waited as long before.
