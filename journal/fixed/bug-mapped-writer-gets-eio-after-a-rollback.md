# After a rollback, a mapped writer's close gave EIO, and not ESTALE

**State** Fixed.

**Kind** Wrong answers.

**Seen** Once by the history checker (S38, seed 430214864), when the writer's mount was cut off during the rollback. It happens every time
that a page is written back after the rollback, and the program closes the file without `msync`. The cut only made the mount miss the rollback's request to flush.

**Cause** The mount logs each EIO that it gives, and its log had none. The kernel had made it up. It keeps a write-back's exact error for `fsync`,
but for `close` only one bit, which it reports as EIO without asking the mount. The older test called `fsync`.

**Fix** The mount tells the kernel of no write-back's error, as it already did for EIO. The client fails the `close` of each handle that could map the file, and the `fsync` of every handle, with the true cause.

**Test** `TestAMappedWriteAfterARollbackFailsTheCloseWithESTALE`, which gets EIO without the fix.

**Cost** A descriptor that is opened only after the loss no longer hears of it.
