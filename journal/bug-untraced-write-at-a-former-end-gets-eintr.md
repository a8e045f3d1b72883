# An untraced plain write at a file's former end gets EINTR

**State** Open.

**Known issue** Hang or false error: After another mount has resized a file, a write at the former end gets EINTR if the mount cannot trace it, as with io_uring. Repeat the call.

**Found by** a developer (a model). It is the price of [placing every append rightly](fixed/bug-unseen-append-after-a-truncation.md).

**Seen** A log that another mount rotates, and programs on several mounts that fill adjoining ranges, once for each range. Nothing is written. Most libraries repeat the call, but C's `stdio` and io_uring give the error to the program.

**Needs** io_uring, `io_submit`, or a user's mount under Yama or for a program that forbids dumps. A `stat` that has lowered the size does not prevent it. One mount alone can meet it if a truncation crosses an open or a `stat` of that file.

**Cause** Such a write and an `RWF_APPEND` send the same request.

**What is left to try** A shard could know the mounts that have a file open for writing, and have them take the new size before a truncation or a gap returns. That costs each save a round trip.

**Test** `TestAnUntracedPlainWriteGoesOnAfterAnotherMountsTruncation` is expected to fail.
