# A mapping gets SIGBUS beside a cached write that may be an append

**State** A limit.

**Found by** a developer (a model), as what is left of [a wider bug](../fixed/bug-mapper-gets-sigbus-beside-cached-appends.md).

**Needs** Another mount has lengthened a file. A fault has locked the last page, and a write of this mount waits for that page. Its descriptor is cached: it was opened without `O_APPEND`, and with `O_SYNC`,
or with `O_RDWR` before Linux 6.6 or while the file was mapped. The write is an append by `RWF_APPEND` or `fcntl`, or it lengthens the file and cannot be traced.

**Seen** The fault fails after a few seconds. Nothing is lost. The untraced write used to pass after 1 s, which [lost a store](../fixed/bug-stalled-append-covers-a-store.md) if it was an append.

**Why it is a limit** Whether a handle is cached is fixed at its open, and the kernel copies a cached write before it sends a request. A fill can only succeed or fail,
and [success lets the copy cover the store](../size-before-the-page.md#why-the-next-try-fails-too).

A cut takes no lease from a silent mount. If that comes back and lengthens the file while a fault has the page, that fault fails too.

**Second reader** A model agrees that this is a limit, and a clear error.

**Test** "store" in `TestTheSizeDoesNotRiseUnderAnUntracedCachedAppend` pins that the store either fails or is saved.
