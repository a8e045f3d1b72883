# A mount's short pause costs a sound mount a mapped write

**State** Fixed.

**Found by** An independent tester of the promises (a model).

**Seen** Two mounts stored to their own bytes of one page, and the first was paused for 5 s. The second's write was dropped, `msync` gave EIO, and its mount refused changes until a program had heard that. The last release saved both.

**Cause** A fill goes on without the lease once the holder is silent, since its program may only read (Y2). The write-back then finds the page changed, and [pages are never merged](../mapped-pages-under-the-lease.md).

**Fix** [No page without the lease](../no-page-without-the-lease.md): every fill of a file that is open with `O_RDWR` waits as a write does. The search of procfs for writable mappings is gone.
`TestAPauseCostsNoWriteToAMappingThatIsMadeWritableMeanwhile` and `TestNoFaultLeavesAFillWithoutTheLease` fail without that. The rest of this file tells of the first fix.

**The first fix** A fill waits for the lease if any process has a shared, writable mapping of the file on that mount, or if the mount cannot tell. It does not matter who asks, since mappings share their pages.
A first version waited only for a holder that had the file open with `O_RDWR` too, and looked only at the fill's caller. A plain writer, or a viewer's load, then cost the same write.
A descriptor that is opened while another mount has the lease is direct, so that its `read` needs no page and does not wait.

The same loss needed no pause on a slow link: a holder gave its lease up after 10 s, with dirty pages left. For ten minutes it now tells the shard that it is sending.

**What that left** The same EIO, if the page came in while no mapping was writable, and one becomes so before the holder is back: by `mprotect`, or by an `mmap` of a cached handle.
Neither sends a request, and nor does the store, and a write-back does not show the stores of values that the page had. So one of three things must happen: a program that has no writable mapping
waits, that store can fail, or a merge can lose a store in silence. The mount keeps Y2 for such readers, and gives the error.

**Test** `TestAPauseOfAnotherMapperCostsNoMappedWrite`, `TestAPauseOfAPlainWriterCostsNoMappedWrite`, `TestAnotherProgramsLoadCostsNoMappedWrite` and `TestMappedWritesCrossASlowLinkBeforeTheirLeaseGoes` fail without their fixes.

**Cost** [Loads wait](../bug-load-waits-for-an-unreachable-writer.md). Beside a silent holder, the fills of a file that is open with `O_RDWR` spend a fifth of their time reading the mappings of all processes.

**Attack** An independent tester of the fix (a model) found three flaws, whose reproducers now say "right".

- A prefetch's fills waited in all of the kernel's background requests, and held up other files' saves. Now 32 wait, and further read-ahead fails (`TestAPrefetchThatWaitsForAnUnreachableWriterHoldsUpNoOtherFile`).
  A prefetch of over a hundred single pages can still do that, since it looks like page faults, which must not fail.
- Each fill searched all processes, so a `sendfile` took 20 s. They now share a search. Until the next, a viewer's fill misses a new mapping by a process that is hidden, or has only inherited its descriptor.
- The search missed a process whose main thread had ended.
