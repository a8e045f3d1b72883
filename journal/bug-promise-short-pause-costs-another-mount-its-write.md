# A mount's short pause costs a sound mount a mapped write

**State** Partly fixed.

**Found by** An independent tester of the promises (a model).

**Seen** Two mounts stored to their own bytes of one page, and the first was paused for 5 s. The second's write was dropped, `msync` gave EIO, and its mount refused changes until a program had heard that. The last release saved both.

**Cause** A fill goes on without the lease once the holder is silent, since its program may only read (Y2). The write-back then finds the page changed, and [pages are never merged](mapped-pages-under-the-lease.md).

**Fix** The fill waits if its caller has a shared, writable mapping of the file, or cannot be seen, and the holder has the file open with `O_RDWR` too. Holders tell the shard that as they ask for the lease, and in their polls.

**What is left** The same EIO beside a holder that has the file open only with `O_WRONLY`, or that created it under 2 s before its pause, or if a reader's fault has brought the page in.
A load and a store send the same request, and a write-back does not show the stores of values that the page had. So one of three things must happen: a load waits, a store can fail, or a merge can lose a store in silence.
`TestAPageThatIsReadBesideAnUnreachableWriterIsNotMerged` forbids the first and the last for such a holder.

**Test** `TestAPauseOfAnotherMapperCostsNoMappedWrite`. `TestAPauseOfAPlainWriterCostsNoMappedWrite` is expected to fail.

**Cost** A load through a writable mapping waits for such a holder as a write does, for up to 30 s, which breaks Y2. One through `PROT_READ` does not, if the mount can see its process.
