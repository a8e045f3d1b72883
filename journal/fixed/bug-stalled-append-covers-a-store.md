# An append that has stalled is copied over a store into another mount's bytes

**State** Fixed.

**Found by** a developer (a model), with a test that forces [a SIGBUS](../size-before-the-page.md#why-the-next-try-fails-too).

**Seen** A file has `...`. An append of three zeros stalls before its copy, another mount appends `bbb`, and a mapping stores `M` into the middle of those. No call fails.
On a mount that cannot trace its callers, the store was gone in 7 of 10 runs, and was in the appended zeros in the other 3. On root's mount it was gone in 1 of 70. bd3f0ca6, untraced, lost it in 10 of 10.

**Cause** The append has taken its offset from the kernel's size, and will copy its bytes there. After 1 s `excludeCachedWrites` raises the size all the same, unless procfs shows an append that waits for a page.
The fault then succeeds, and the store and the copy go to the same bytes. This is the rise that [can show such an append](bug-stalled-append-shows-at-a-former-end.md), which was taken to do no lasting harm.

Root's mount gave up that wait in 2 of 60 runs that logged it. Presumably the look came while the append was running: between its source and the page, or woken by a failed fill. That its one loss had this cause is an inference.

**What is left to try** While a file can be mapped for writing and has a cached appender, end the wait only for a holder that is seen to be no append. A seek that cannot be traced would then have to fail.

## How it ended

[An appending handle is direct, and the size does not rise under a cached append](../appends-past-the-pages.md).
The loss on root's mount probably had another cause than we presumed: on Linux 6.18 a write that waits for a locked page sleeps in a function that the mount did not know by name.

**Test** `TestAnUntracedAppendSparesAStoreAtAFormerEnd`, and `TestTheSizeDoesNotRiseUnderAnUntracedCachedAppend` for `RWF_APPEND`.
